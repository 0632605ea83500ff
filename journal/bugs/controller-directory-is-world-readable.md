# The package left the controller's directory readable by every user

**Found by** an independent model that read the package's units. It was not shown under systemd.

**Symptom.** Another user of a controller's machine could read `host-label-key`, from which the host names of all branches are derived.

**Cause.** A unit had one setting of its own, and the controller's was its capability. systemd's default for a state directory is 0755.

**Fix.** The unit sets `StateDirectoryMode=0700`, as those of the other roles with such a copy do. `bunting up` already used that mode.

**Test.** `package_has_a_unit_for_each_role_with_its_own_ports`.

# A recovery left out a tenant for one missing layer

**Found by** an independent model.

**How it showed.** The backup lost one layer object that its log covered. `recover` refused, and with `--skip-damaged` it returned no tenant. Release 0.2.0 recovered the same tenant, and its page node rebuilt the layer.

**Cause.** The check before a recovery had begun to list layers, and `--skip-damaged` accepted only gaps in a log.

**Fix.** `--skip-damaged` keeps such a tenant, and lists the layer. A read that needs it gets a rebuilt layer or an error.

**Rejected.** Keeping the tenant only if the layer can be rebuilt: one layer of a preview would still cost `main`, and the object can be put back later.

**Cost.** The next backup is incomplete until the layer is rebuilt, or its branch is purged. `bunting verify` starts the rebuild.

**Test.** `tenant_whose_layers_are_missing_is_kept_and_rebuilt_from_its_log`.

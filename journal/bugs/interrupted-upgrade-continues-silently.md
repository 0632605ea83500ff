# An interrupted `branch upgrade` continued without a word

**Found by** an independent model. Ctrl-C ended the command in the rehearsal, and the branch was upgraded. Once, a repetition said that it "stays on PostgreSQL 15".

**Cause.** The controller runs the upgrade in a task of its own, so that no branch stays closed. A failed request looked only at whether its original branch was open.

**Fix.** The command says what continues. A failure is "unconfirmed" if the branch was replaced, or another upgrade has a copy of it.
Cancelling at a disconnection was rejected, because a lost connection is no request to stop, and the client repeats its request.

**Cost.** After a controller's death in an upgrade, failures are "unconfirmed" until its copy is purged.

**Test.** `upgraded_catalog::interrupted_command_says_that_the_upgrade_continues`. The wording after a repetition has none.

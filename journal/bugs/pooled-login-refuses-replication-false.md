# The pooled URL refused `replication=false`

**Symptom.** Found by an independent model. A login with `replication=false`, which the direct URL accepts, failed with `08004`.

**Cause.** The host took any value of the parameter for a request of replication.

**Fix.** The four values that libpq documents as false start an ordinary session. It costs nothing.

**Test.** `pooling::login::tests::login_has_the_last_values_and_declines_protocol_options`.

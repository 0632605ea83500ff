# A token from a CRLF file locked the operator out

**Found by** an independent model that tested the operator's tools.

**Symptom.** Every command failed as unauthorized, although it read the same file as the controller.

**Cause.** The command line trimmed the token, and the controller did not.

**Fix.** Both trim it. The cluster secret stays untrimmed, because the keys and tokens of existing clusters derive from
its exact bytes.

**Cost.** None.

**Test.** `token_with_a_carriage_return_is_accepted`.

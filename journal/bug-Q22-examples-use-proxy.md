# Q22: the examples sent the token to `http_proxy`

**Found by** a tester of the clients (model-labelled).

**Symptom.** With that variable set, the proxy received every request with its token.

**Cause.** `urlopen` and `curl` read proxy variables.

**Fix.** All three examples connect directly, as the commands do.

**Test.** `examples_ignore_proxy_variables`.

**Cost.** None.

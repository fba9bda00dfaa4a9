# Q23: a proxy's temporary 404 ended `subscribe` and `publish`

**Found by** a tester of the clients (model-labelled).

**Symptom.** Both exited with 1 when a proxy had no route for 2 s.

**Cause.** Only the status decided whether an error was transient.

**Fix.** A 404 without a problem document is retried: by a publish until its timeout, and by a subscription if that URL has served a stream before.

**Test.** `not_found_response_of_a_proxy_is_retried`.

**Cost.** A publish to another web server fails only at its timeout, like one to a closed port.

# N6: an exposed TLS key was accepted, and `/readyz` named members

**Found by** testers of the guards and of the clients (model-labelled).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A node ran with an `api.tls.key_file` of mode 666. | The PEM library opened the file itself. | It is read like the node's key and tokens. | `api_is_served_over_tls` |
| `/readyz` gave a member's name and address to callers without a token. | It copied each problem's `detail`. | It lists each `kind`. | `readiness_names_no_member_and_no_address` |

**Cost.** A node whose TLS key others can read does not start until the mode is 600 or 640.

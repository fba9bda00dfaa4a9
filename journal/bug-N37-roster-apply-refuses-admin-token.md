# N37: `roster apply` failed with a least-privilege admin token

A tester of the operator's tools found it in release 0.9.0 (model-labelled).

## How it showed

A token with only `admin` got 403 for `read`. With `--config` and an `admin.token` of `read` and `admin`, the command got 403 for `admin`.

## Causes

1. The command first reads the node's roster, to find the versions that it lacks, and that needed `read`.
2. `--config` selected the last token with the most scopes, whatever the command needed. `outbox --delete`, the reading commands, and `publish` without an `admin.token` that may publish had the same mistake.

## Fix

1. `admin` also permits `GET /v1/roster`. The response to `PUT /v1/roster` already contains that roster.
2. Each command selects among the tokens that have its scope. The token of `publish` with an idempotency key is unchanged.

## Tests

`roster_is_applied_with_a_token_that_has_only_the_admin_scope` and `each_command_selects_a_token_of_the_configuration_that_has_its_scope`. Both fail without the fix.

## Cost

None. At a node of release 0.9.0, the token still needs `read`.

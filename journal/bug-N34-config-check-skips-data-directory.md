# N34: `config check` passed a configuration that could not start

A tester of the storage layer found it (model-labelled).

## How it showed

The check passed with a corrupt `data.roster`, and with a `data_directory` that is a file. The start then failed.

## Cause

`check_config` looked at neither.

## Fix

It verifies the roster backup with the start's own code, and lists the data directory, or the nearest existing ancestor of a missing one. It creates nothing and takes no lock, so it still works beside a running node.

## Test

`config_check_refuses_a_corrupt_roster_backup_and_a_file_as_data_directory`, which failed without the fix.

## Cost

The check must run as a user who can read the data directory, as it already had to for the key.

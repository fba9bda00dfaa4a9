# R17: A refused step blocked the revocation that it recommended

A tester of the roster fixes found it (model-labelled). No release had it.

## How it showed

`apply` refused further growth and advised revoking the members that had not started. That revocation followed the refused version, so it was refused too.

## Cause

The refusal depends on a node's state, and so comes after the signatures.

## Fix

The error and the manual name the steps that discard the refused version. Accepting it together with its successor was rejected: it would spread by itself, and its members could lack the history.

## Test

`apply_refuses_further_growth_until_the_added_members_are_ready`.

## Cost

The authorities sign that version number a second time, with `--allow-conflict`.

# The systemd unit

The unit had only been read. A user instance of systemd cannot apply `User=` or most of the hardening, so the package of 1da7396 was
installed in a Debian 12 guest (`debootstrap`, QEMU without a network) and set up as `docs/operations.md` says, with one member. The unit needed no change.

| Check | Result |
|---|---|
| `systemd-analyze verify`; `systemd-analyze security` | No finding; exposure 3.6, "OK" |
| `enable --now`, then three publications | `ready`; all saved |
| The process | User `nuhaven`, no capabilities, `NoNewPrivs`, seccomp filters, umask 0077, 65,536 files |
| Its mounts | `/etc/nuhaven`, `/usr`, `/var/log`, `/home` and the cgroups are read-only; `/tmp` and `/dev` are private |
| `stop` | Exit status 0 in 0.3 s; `storage verify` finds no problem |
| SIGKILL | Restarted and `ready` |
| Installing the package again; removing it | Restarted and publishing; stopped and disabled, with the key kept |

Not covered: traffic between members under the unit, TLS, and a start at boot. The check was manual and is not part of CI.

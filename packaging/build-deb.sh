#!/usr/bin/env bash
# Builds a Debian package from this checkout and prints its path. Needs cargo and dpkg-dev.
set -euo pipefail
umask 022
cd "$(dirname "$0")/.."

target_directory=$(realpath -m "${CARGO_TARGET_DIR:-target}")
cargo build --profile dist --locked --package nuhaven --target-dir "$target_directory"
binary=$target_directory/dist/nuhaven
version=$("$binary" --version | cut -d ' ' -f 2)
architecture=$(dpkg --print-architecture)
package_file=$target_directory/nuhaven_${version}_$architecture.deb

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/debian/nuhaven
share=$root/usr/share

install -D --strip "$binary" "$root/usr/bin/nuhaven"
install -D -t "$root/DEBIAN" packaging/debian/*
install -D -m 644 -t "$root/lib/systemd/system" packaging/nuhaven.service
install -D -m 644 LICENSE "$share/doc/nuhaven/copyright"
cp -r README.md CHANGELOG.md docs examples packaging/alerts.yml "$share/doc/nuhaven"
mkdir -p "$share"/{bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d}
"$binary" completions bash > "$share/bash-completion/completions/nuhaven"
"$binary" completions zsh > "$share/zsh/vendor-completions/_nuhaven"
"$binary" completions fish > "$share/fish/vendor_completions.d/nuhaven.fish"

# dpkg-shlibdeps requires debian/control in its working directory.
touch "$staging_directory/debian/control"
libraries=$(cd "$staging_directory" && dpkg-shlibdeps -O "$root/usr/bin/nuhaven")
cat > "$root/DEBIAN/control" << CONTROL
Package: nuhaven
Version: $version
Architecture: $architecture
Maintainer: ${DEBFULLNAME:-Nuhaven developers} <${DEBEMAIL:-root@localhost}>
Installed-Size: $(du -sk "$root" | cut -f 1)
Depends: adduser, init-system-helpers, ${libraries#shlibs:Depends=}
Section: net
Priority: optional
Description: Byzantine-tolerant, causally ordered broadcast network
 Node, command-line client and roster tools for a federation of agencies that
 exchange signed updates.
CONTROL
dpkg-deb --root-owner-group --build "$root" "$package_file" >&2
echo "$package_file"

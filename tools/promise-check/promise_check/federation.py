"""Creates a test federation with the nuhaven commands, and launches its nodes."""

import json
import re
import shutil
import subprocess
from dataclasses import asdict, dataclass, replace
from pathlib import Path

MANIFEST_NAME = "nodes.json"
APPLIED_ROSTERS_NAME = "applied-rosters.txt"
ROSTER_CHANGES = ("quota", "rotate", "revoke", "add", "role")
PUBLIC_KEY_PREFIX = "nuhaven-node-1-"


@dataclass(frozen=True)
class Node:
    # The member id.
    index: int
    name: str
    host: str
    peer_port: int
    api_port: int
    mtu: int
    listen_address: str
    # 0 selects the node's default.
    retention_mib: int = 0


@dataclass(frozen=True)
class MemberKey:
    """`directory` holds node.key, and is relative to the federation directory."""

    directory: str
    public_key: str
    is_revoked: bool = False
    is_observer: bool = False

    def get_signing_key(self) -> str:
        return self.public_key.removeprefix(PUBLIC_KEY_PREFIX)[:64]


def load_nodes(directory: Path) -> list[Node]:
    return [Node(**fields) for fields in json.loads((directory / MANIFEST_NAME).read_text())]


def run_program(directory: Path, program: str | Path, arguments: str) -> str:
    """Runs `program` without a shell. `arguments` is split at white space."""
    result = subprocess.run([program, *arguments.split()], cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode:
        raise RuntimeError(f"{program} {arguments} exited with status {result.returncode}: {result.stderr}")
    return result.stdout


def create_certificates(directory: Path, hosts: list[str]) -> None:
    names = ",".join(f"{'IP' if re.fullmatch('[0-9.]+', host) else 'DNS'}:{host}" for host in sorted(set(hosts)))
    request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 30"
    run_program(
        directory, "openssl", f"{request} -subj /CN=test-ca -keyout ca.key -out ca.pem -addext keyUsage=keyCertSign"
    )
    run_program(
        directory,
        "openssl",
        f"{request} -subj /CN=test-node -keyout api.key -out api.pem -CA ca.pem -CAkey ca.key "
        f"-addext basicConstraints=CA:FALSE -addext subjectAltName={names}",
    )
    (directory / "ca.key").unlink()


def create_key(binary: Path, federation: Path, key_directory: str) -> MemberKey:
    public_key = json.loads(run_program(federation, binary, f"init --json --dir {key_directory}"))["public_key"]
    (federation / key_directory / "nuhaven.toml").unlink()
    return MemberKey(key_directory, public_key)


def get_roster_file(federation: Path, version: int) -> Path:
    return federation / f"roster-{version}.bin"


def load_keys(federation: Path, version: int) -> dict[str, MemberKey]:
    """Returns the keys of roster `version` by member name, in the order of the member ids."""
    keys = json.loads((federation / f"keys-{version}.json").read_text())
    return {name: MemberKey(**fields) for name, fields in keys.items()}


def record_applied_roster(federation: Path, time: float, version: int, node: Node) -> None:
    with (federation / APPLIED_ROSTERS_NAME).open("a") as file:
        file.write(f"{time} {version} {node.index}\n")


def list_applied_rosters(federation: Path) -> list[tuple[float, int, int]]:
    """Returns the time, the version and the index of the receiving node."""
    lines = map(str.split, (federation / APPLIED_ROSTERS_NAME).read_text().splitlines())
    return [(float(time), int(version), int(index)) for time, version, index in lines]


def list_members(federation: Path) -> list[Node]:
    """Returns the active members of the latest applied roster."""
    keys = load_keys(federation, get_applied_version(federation))
    return [node for node in load_nodes(federation) if node.name in keys and not keys[node.name].is_revoked]


def get_applied_version(federation: Path) -> int:
    return max((version for _, version, _ in list_applied_rosters(federation)), default=1)


def format_role(key: MemberKey, node: Node) -> str:
    """An observer has no address, so no member can open a session to it."""
    return "--role observer" if key.is_observer else f"--address {node.host}:{node.peer_port}"


def add_member(binary: Path, federation: Path, node: Node) -> MemberKey:
    key = MemberKey(**json.loads((federation / node.name / "key.json").read_text()))
    options = f"--name {node.name} --public-key {key.public_key} {format_role(key, node)} --quota hub"
    run_program(federation, binary, f"roster add roster.bin {options}")
    return key


def sign_roster(binary: Path, federation: Path, version: int, keys: dict[str, MemberKey]) -> None:
    run_program(federation, binary, "roster sign roster.bin --yes --key authority.key")
    shutil.copy(federation / "roster.bin", get_roster_file(federation, version))
    (federation / f"keys-{version}.json").write_text(json.dumps(keys, default=asdict))


def change_roster(binary: Path, federation: Path, change: str, name: str) -> int:
    """Signs the next roster version with one of ROSTER_CHANGES to member `name`, and returns that version."""
    binary = binary.resolve(strict=True)
    version = len(list(federation.glob("keys-*.json"))) + 1
    keys = load_keys(federation, version - 1)
    nodes = load_nodes(federation)
    if change == "add":
        if [name] != [node.name for node in nodes[len(keys) : len(keys) + 1]]:
            raise ValueError(f"member {name!r} is not the first prepared node that roster version {version - 1} lacks")
        keys[name] = add_member(binary, federation, nodes[len(keys)])
    else:
        command = f"update --messages-per-second {10_000 + version}"
        if change == "rotate":
            keys[name] = replace(create_key(binary, federation, f"key-{version}"), is_observer=keys[name].is_observer)
            command = f"rotate --public-key {keys[name].public_key}"
        elif change == "revoke":
            keys[name], command = replace(keys[name], is_revoked=True), "revoke"
        elif change == "role":
            keys[name] = replace(keys[name], is_observer=not keys[name].is_observer)
            command = f"update {format_role(keys[name], nodes[list(keys).index(name)])} "
            command += "--no-address" if keys[name].is_observer else "--role voter"
        run_program(federation, binary, f"roster {command} --name {name} roster.bin")
    sign_roster(binary, federation, version, keys)
    return version


def prepare_federation(
    binary: Path,
    directory: Path,
    hosts: list[str],
    base_port: int,
    mtu: int,
    listen_address: str,
    retention_mib: list[int],
    joining_count: int,
    observer_count: int,
) -> None:
    """Creates one node for each element of `hosts`. The first roster lacks the last `joining_count`.

    Its last `observer_count` members are observers. No file in `directory` contains an absolute path.
    """
    for host in hosts:
        if not re.fullmatch("[A-Za-z0-9][A-Za-z0-9.-]*", host):
            raise ValueError(f"host {host!r} is not a host name or an IPv4 address")
    binary = binary.resolve(strict=True)
    directory.mkdir(parents=True)
    create_certificates(directory, hosts)
    run_program(directory, binary, "roster keygen authority.key")
    run_program(directory, binary, "roster create roster.bin --authority authority.key.pub")
    nodes = [
        Node(
            index,
            f"member-{index:02}",
            host,
            base_port + 2 * index,
            base_port + 2 * index + 1,
            mtu,
            listen_address,
            retention_mib[index % len(retention_mib)],
        )
        for index, host in enumerate(hosts)
    ]
    member_count = len(nodes) - joining_count
    for node in nodes:
        is_observer = member_count - observer_count <= node.index < member_count
        key = replace(create_key(binary, directory, node.name), is_observer=is_observer)
        (directory / node.name / "key.json").write_text(json.dumps(asdict(key)))
    keys = {node.name: add_member(binary, directory, node) for node in nodes[:member_count]}
    (directory / APPLIED_ROSTERS_NAME).touch()
    sign_roster(binary, directory, 1, keys)
    (directory / MANIFEST_NAME).write_text(json.dumps([asdict(node) for node in nodes], indent=1))


def start_node(
    binary: Path, federation: Path, node: Node, data_directory: Path, log_directory: Path, roster_version: int
) -> subprocess.Popen[bytes]:
    """Writes the node's configuration into `data_directory` and launches it with its key of `roster_version`."""

    def quote_path(path: Path) -> str:
        return json.dumps(str(path.resolve()), ensure_ascii=False)

    data_directory.mkdir(parents=True, exist_ok=True)
    log_directory.mkdir(parents=True, exist_ok=True)
    key_file = federation / load_keys(federation, roster_version)[node.name].directory / "node.key"
    token_file = federation / node.name / "publish.token"
    # Copying the federation between machines may widen file modes, which the node refuses.
    for secret_file in (key_file, token_file, federation / "api.key"):
        secret_file.chmod(0o600)
    config_file = data_directory / f"{node.name}.toml"
    config_file.write_text(f"""key_file = {quote_path(key_file)}
roster_file = {quote_path(get_roster_file(federation, roster_version))}
data_directory = "{node.name}"
[retention]
{f"max_size_mib = {node.retention_mib}" if node.retention_mib else ""}
[network]
listen = "{node.listen_address}:{node.peer_port}"
mtu = {node.mtu}
[api]
listen = "{node.listen_address}:{node.api_port}"
url = "https://{node.host}:{node.api_port}"
[api.tls]
certificate_file = {quote_path(federation / "api.pem")}
key_file = {quote_path(federation / "api.key")}
ca_file = {quote_path(federation / "ca.pem")}
[[api.tokens]]
file = {quote_path(token_file)}
scopes = ["read", "publish", "admin"]
""")
    with (log_directory / f"{node.name}.log").open("ab") as log_file:
        return subprocess.Popen(
            [binary.resolve(), "run", "--config", config_file],
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
        )

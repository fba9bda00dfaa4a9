//! Failures of a subscriber's outputs, and signals while a consumer is busy.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::net::{TcpListener, TcpStream};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::{net::UnixStream, process::CommandExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::{thread, time::Duration};

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

use crate::support::{Testnet, create_command, select_node, spawn_child, wait_until};

const ARGUMENTS: &str = "subscribe --json --no-follow --checkpoint file";

/// The leader of a process group, like a shell's job. Dropping it kills it.
struct Subscriber(Child);

impl Subscriber {
    fn spawn(testnet: &Testnet, configure: impl FnOnce(&mut Command) -> &mut Command) -> Self {
        let mut command = create_command(&testnet.resolve_path(""), &format!("{ARGUMENTS} {}", select_node(0)));
        command.process_group(0).stdout(Stdio::null()).stderr(File::create(testnet.resolve_path("stderr")).unwrap());
        Self(spawn_child(configure(&mut command)))
    }

    fn signal_group(&self, signal: Signal) {
        kill_process_group(Pid::from_child(&self.0), signal).unwrap();
    }

    fn wait_for_exit(mut self) -> ExitStatus {
        wait_until("the subscriber exits", || self.0.try_wait().unwrap().is_some());
        self.0.wait().unwrap()
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn start_with_messages(payload_size: usize) -> (Testnet, Vec<String>) {
    let testnet = Testnet::start(1);
    let ids = (0..6).map(|_| testnet.publish_message(0, &vec![b'x'; payload_size])).collect();
    (testnet, ids)
}

/// Reads no byte after the first `max_count` lines.
fn read_ids(reader: impl Read, max_count: usize) -> Vec<String> {
    let lines = BufReader::with_capacity(1, reader).lines().take(max_count);
    lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap()["id"].as_str().unwrap().into()).collect()
}

fn read_remaining_ids(testnet: &Testnet) -> Vec<String> {
    testnet.spawn_client(0, ARGUMENTS).expect_success().read_fields("id")
}

fn wait_for_unread_bytes(reader: impl AsFd) {
    wait_until("the next record is written", || rustix::io::ioctl_fionread(&reader).unwrap() > 0);
}

fn wait_for_diagnostic(testnet: &Testnet, expected: &str) {
    wait_until(expected, || fs::read_to_string(testnet.resolve_path("stderr")).unwrap().contains(expected));
}

#[test]
fn records_that_a_unix_socket_discards_are_printed_by_the_next_run() {
    let (testnet, ids) = start_with_messages(10);
    let (reader, writer) = UnixStream::pair().unwrap();
    let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(OwnedFd::from(writer)));
    assert_eq!(read_ids(&reader, 2), ids[..2]);
    wait_for_unread_bytes(&reader);
    drop(reader);
    assert!(subscriber.wait_for_exit().success());
    assert_eq!(read_remaining_ids(&testnet), ids[2..]);
}

#[test]
fn checkpoint_is_refused_for_a_tcp_socket() {
    let (testnet, ids) = start_with_messages(10);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let writer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(OwnedFd::from(writer)));
    assert_eq!(subscriber.wait_for_exit().code(), Some(1));
    wait_for_diagnostic(&testnet, "cannot use --checkpoint");
    assert_eq!(read_remaining_ids(&testnet), ids);
}

#[test]
fn checkpoint_is_not_saved_after_one_failed_sync() {
    let (testnet, ids) = start_with_messages(10);
    // The first sync precedes all records.
    let tracer = "strace -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=EIO:when=2";
    let script = format!("{tracer} nuhaven subscribe --json --checkpoint file {}", select_node(0));
    testnet.spawn_script(&script).expect_failure("cannot sync standard output");
    assert_eq!(read_remaining_ids(&testnet), ids);
}

#[test]
fn error_or_signal_at_every_system_call_loses_no_record() {
    let (testnet, ids) = start_with_messages(10);
    for options in ["", "--confirmations 1 --since 2020-01-01T00:00:00Z"] {
        let command = format!("nuhaven {ARGUMENTS} {options} {} >> feed", select_node(0));
        for call in ["recvfrom", "write", "fdatasync", "fsync", "/^rename"] {
            for fault in ["error=EIO", "signal=TERM", "signal=KILL"] {
                for call_number in 1.. {
                    let tracer = format!("strace -o trace -e trace={call} -e inject={call}:{fault}:when={call_number}");
                    testnet.spawn_script(&format!("{tracer} {command}")).wait_for_exit();
                    testnet.spawn_script(&command).expect_success();
                    let mut printed_ids = read_ids(fs::File::open(testnet.resolve_path("feed")).unwrap(), usize::MAX);
                    // Only SIGTERM promises no repeat.
                    let mut unique_ids = std::collections::BTreeSet::new();
                    printed_ids.retain(|id| fault == "signal=TERM" || unique_ids.insert(id.clone()));
                    assert_eq!(printed_ids, ids, "{tracer} {command}");
                    testnet.spawn_script("rm feed file").expect_success();
                    let trace = fs::read_to_string(testnet.resolve_path("trace")).unwrap();
                    if !["(INJECTED)", "SIGTERM", "SIGKILL"].iter().any(|sign| trace.contains(sign)) {
                        assert!(call_number > 1, "{tracer} has injected nothing");
                        break;
                    }
                }
            }
        }
    }
}

#[test]
fn output_file_at_offset_0_keeps_its_records() {
    let (testnet, ids) = start_with_messages(10);
    for options in ["--limit 2", "--since 2h", "--limit 2 --exec cat", ""] {
        let script = format!("exec nuhaven {ARGUMENTS} {options} {} 1<> feed 2>&1", select_node(0));
        assert_eq!(testnet.spawn_script(&script).wait_for_exit().success(), options != "--since 2h");
    }
    let feed = fs::read_to_string(testnet.resolve_path("feed")).unwrap();
    let records: String = feed.split_inclusive('\n').filter(|line| line.starts_with('{')).collect();
    assert_eq!(read_ids(records.as_bytes(), usize::MAX), ids);
}

#[test]
fn no_record_is_appended_to_a_partial_line() {
    let (testnet, ids) = start_with_messages(20_000);
    fs::write(testnet.resolve_path("feed"), "partial").unwrap();
    let script = format!("exec nuhaven {ARGUMENTS} {} >> feed", select_node(0));
    testnet.spawn_script(&format!("trap '' XFSZ; ulimit -f 128; {script}")).expect_failure("cannot write");
    testnet.spawn_script(&script).expect_success();
    let feed = fs::read(testnet.resolve_path("feed")).unwrap();
    assert_eq!(read_ids(feed.strip_prefix(b"partial\n").unwrap(), usize::MAX), ids);
}

#[test]
fn reader_may_enlarge_the_pipe_and_close_standard_error() {
    let (testnet, ids) = start_with_messages(10);
    let (reader, writer) = io::pipe().unwrap();
    let (_, closed_stderr) = io::pipe().unwrap();
    let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(writer).stderr(closed_stderr));
    for id in ids {
        wait_for_unread_bytes(&reader);
        // The subscriber stops spinning and waits for an event.
        thread::sleep(Duration::from_millis(30));
        rustix::pipe::fcntl_setpipe_size(&reader, 1 << 16).unwrap();
        assert_eq!(read_ids(&reader, 1), [id]);
    }
    assert!(subscriber.wait_for_exit().success());
}

#[test]
fn signal_leaves_no_unread_bytes_in_a_pipe() {
    for payload_size in [10, 8000] {
        let (testnet, ids) = start_with_messages(payload_size);
        let (reader, writer) = io::pipe().unwrap();
        let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(writer));
        assert_eq!(read_ids(&reader, 1), ids[..1]);
        wait_for_unread_bytes(&reader);
        subscriber.signal_group(Signal::TERM);
        assert!(subscriber.wait_for_exit().success());
        assert_eq!(io::read_to_string(reader).unwrap(), "");
        assert_eq!(read_remaining_ids(&testnet), ids[1..]);
    }
}

#[test]
fn signal_waits_for_the_reader_of_a_unix_socket() {
    let (testnet, ids) = start_with_messages(8000);
    let (reader, writer) = UnixStream::pair().unwrap();
    let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(OwnedFd::from(writer)));
    wait_for_unread_bytes(&reader);
    subscriber.signal_group(Signal::TERM);
    wait_for_diagnostic(&testnet, "waiting until the reader");
    assert_eq!(read_ids(&reader, usize::MAX), ids[..1]);
    assert!(subscriber.wait_for_exit().success());
    assert_eq!(read_remaining_ids(&testnet), ids[1..]);
}

#[test]
fn no_process_of_a_command_outlives_the_subscriber() {
    let (testnet, ids) = start_with_messages(10);
    for signal in [Signal::TERM, Signal::KILL] {
        let (reader, writer) = io::pipe().unwrap();
        let arguments = ["--exec", "(cat; sleep 80; echo survived); true"];
        let subscriber = Subscriber::spawn(&testnet, |command| command.args(arguments).stdout(writer));
        assert_eq!(read_ids(&reader, 1), ids[..1]);
        rustix::process::kill_process(Pid::from_child(&subscriber.0), signal).unwrap();
        assert_eq!(io::read_to_string(reader).unwrap(), "");
        assert_eq!(subscriber.wait_for_exit().success(), signal == Signal::TERM);
    }
}

#[test]
fn interrupt_of_the_process_group_lets_the_command_finish() {
    let (testnet, ids) = start_with_messages(10);
    let (reader, writer) = io::pipe().unwrap();
    let arguments = ["--exec", "kill -s INT -- -$PPID; cat"];
    let subscriber = Subscriber::spawn(&testnet, |command| command.args(arguments).stdout(writer));
    let handled_ids = read_ids(reader, usize::MAX);
    assert!(subscriber.wait_for_exit().success());
    assert_eq!([handled_ids, read_remaining_ids(&testnet)].concat(), ids);
}

#[test]
fn no_process_group_of_a_command_outlives_the_subscriber() {
    let (testnet, ids) = start_with_messages(10);
    for signal in [Signal::TERM, Signal::KILL] {
        let (reader, writer) = io::pipe().unwrap();
        let arguments = ["--exec", "timeout 85 sh -c 'cat; sleep 80; echo survived'; true"];
        let subscriber = Subscriber::spawn(&testnet, |command| command.args(arguments).stdout(writer));
        assert_eq!(read_ids(&reader, 1), ids[..1]);
        subscriber.signal_group(signal);
        assert_eq!(io::read_to_string(reader).unwrap(), "");
    }
}

#[test]
fn diagnostic_does_not_split_a_record_in_a_shared_output() {
    let (testnet, ids) = start_with_messages(8000);
    let (reader, writer) = UnixStream::pair().unwrap();
    let writer = OwnedFd::from(writer);
    let subscriber = Subscriber::spawn(&testnet, |command| command.stderr(writer.try_clone().unwrap()).stdout(writer));
    assert!(BufReader::with_capacity(1, &reader).lines().any(|line| line.unwrap().starts_with("connected to")));
    wait_for_unread_bytes(&reader);
    subscriber.signal_group(Signal::TERM);
    // No output shows that the subscriber's shutdown timeout has elapsed.
    thread::sleep(Duration::from_secs(4));
    assert_eq!(read_ids(&reader, usize::MAX), ids[..1]);
    assert!(subscriber.wait_for_exit().success());
}

#[test]
fn partial_line_in_a_pipe_is_terminated_after_sigkill() {
    let (testnet, ids) = start_with_messages(8000);
    for is_same_pipe in [true, false] {
        let (reader, writer) = io::pipe().unwrap();
        let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(writer.try_clone().unwrap()));
        wait_for_unread_bytes(&reader);
        drop(subscriber);
        let (reader, writer) = if is_same_pipe { (reader, writer) } else { io::pipe().unwrap() };
        let subscriber = Subscriber::spawn(&testnet, |command| command.stdout(writer));
        if is_same_pipe {
            BufReader::with_capacity(1, &reader).skip_until(b'\n').unwrap();
        }
        assert_eq!(read_ids(&reader, usize::MAX), ids);
        assert!(subscriber.wait_for_exit().success());
        fs::remove_file(testnet.resolve_path("file")).unwrap();
    }
}

#[test]
fn interrupt_discards_no_output_of_a_terminal() {
    const SCRIPT: &str = r#"
import os, select, subprocess, sys, termios
controller, terminal = os.openpty()
subprocess.run(["stty", "-echo"], stdin=terminal, check=True)
process = subprocess.Popen(["setsid", "--ctty", *sys.argv[1:]], stdin=terminal, stdout=terminal)
select.select([controller], [], [])
os.write(controller, b"\x03")
assert process.wait() == 0
assert not termios.tcgetattr(terminal)[3] & termios.NOFLSH
while select.select([controller], [], [], 0)[0]:
    sys.stdout.buffer.write(os.read(controller, 4096))
"#;
    let testnet = Testnet::start(1);
    // The record exceeds the 4,096 bytes that the controller buffers, so its end stays in the output queue.
    let id = testnet.publish_message(0, &[b'x'; 4000]);
    fs::write(testnet.resolve_path("terminal.py"), SCRIPT).unwrap();
    let script = format!("python3 terminal.py nuhaven subscribe --json --checkpoint file {}", select_node(0));
    assert_eq!(testnet.spawn_script(&script).expect_success().read_fields("id"), [id]);
}

#[test]
fn checkpoint_is_saved_in_the_target_of_a_symlink() {
    let (testnet, ids) = start_with_messages(10);
    fs::create_dir(testnet.resolve_path("release")).unwrap();
    std::os::unix::fs::symlink("../file", testnet.resolve_path("release/link")).unwrap();
    for _ in 0..2 {
        testnet.spawn_client(0, "subscribe --limit 1 --checkpoint release/link").expect_success();
    }
    assert_eq!(read_remaining_ids(&testnet), ids[2..]);
}

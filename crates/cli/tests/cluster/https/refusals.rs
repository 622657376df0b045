//! What a service refuses, and that none of it costs anything.

use super::{Service, caller_flag, enrol, guess, launch, time_flag};
use crate::support::{Dev, Program, run};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::io::{Write, read_to_string};
use std::net::{TcpListener, TcpStream};
use tallyguard_adversary::net::HttpsClient;
use tallyguard_channel::TlsIdentity;

#[test]
fn a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    limiter.demand(enrol("a", 3));
    let body = guess("a", "wrong").to_string();
    let (whole, huge) = (HttpsClient::request(&body), body.clone() + &" ".repeat(4 << 20));
    let chunked = |body: &str| {
        let head = "POST / HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked";
        format!("{head}\r\n\r\n{:x}\r\n{body}\r\n0\r\n\r\n", body.len())
    };
    let cases = [
        (whole[..20].to_owned(), 408, "did not arrive"),
        (HttpsClient::request(&format!("{body} ")).trim_end().into(), 408, "did not arrive"),
        (HttpsClient::request(&huge), 413, "too_large"),
        (chunked(&huge), 413, "too_large"),
        (chunked(&body).replace("\r\n0\r\n", "\r\nzz\r\n"), 400, "bad_request"),
        (whole.replace("localhost", &"h".repeat(100_000)), 431, "too_large"),
        (whole.replace("POST", "GET"), 405, "POST each request"),
        (whole.replace("POST /", "POST /guess"), 404, "POST each request"),
        ("GET /.well-known/tallyguard/quote/00 HTTP/1.1\r\n\r\n".into(), 400, "64 hex digits"),
        ("nonsense\r\n\r\n".into(), 400, "bad_request"),
        (
            whole.replace("POST", "GET").replace("host:", &("a: b\r\n".repeat(999) + "host:")),
            405,
            "POST each",
        ),
        (HttpsClient::request(""), 400, "one JSON object"),
        (HttpsClient::request(&body.repeat(2)), 400, "trailing characters"),
        (HttpsClient::request(&body.replace("\"pin\"", "\"pen\"")), 400, "unknown field"),
        (HttpsClient::request(&guess("b", "x").to_string()), 400, "does not exist"),
    ];
    let clients = cases.each_ref().map(|(request, ..)| {
        let mut client = limiter.connect();
        client.send(request).map(|()| client).unwrap()
    });
    for (mut client, (request, status, words)) in clients.into_iter().zip(cases) {
        let answer = client.receive().unwrap();
        assert!(answer.0 == status && answer.1.contains(words), "{request:.200}: {answer:?}");
    }

    let stranger = TlsIdentity::generate(&["app"]).unwrap();
    for (key, words) in
        [(None, "no certificate".into()), (Some(&stranger), stranger.pin().to_string())]
    {
        let mut client = HttpsClient::connect(limiter.address(), &limiter.server, key).unwrap();
        let answer = client.post(&body).unwrap();
        assert!(answer.0 == 403 && answer.1.contains(&words), "{answer:?}");
    }
    let mut wordy = HttpsClient::connect(limiter.address(), &limiter.server, None).unwrap();
    wordy.send(whole.replace("host:", &("a:\r\n".repeat(999) + "host:"))).unwrap();
    assert_eq!(wordy.receive().unwrap().0, 431);
    let mut plain = TcpStream::connect(limiter.address()).unwrap();
    plain.write_all(whole.as_bytes()).unwrap();
    assert!(read_to_string(plain).unwrap().contains("use https"));

    assert_eq!(limiter.remaining("a"), 3);
    let mut client = limiter.connect();
    client.send(chunked(&body) + &whole).unwrap();
    assert_eq!([(); 2].map(|()| client.receive().unwrap().0), [200; 2]);
    assert_eq!(limiter.remaining("a"), 1);
}

#[test]
fn a_bad_head_after_a_request_in_http_1_0_is_told_why() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let mut client = limiter.connect();
    client.send("GET / HTTP/1.0\r\nconnection: keep-alive\r\n\r\n").unwrap();
    assert_eq!(client.receive().unwrap().0, 405);
    client.send("nonsense\r\n\r\n").unwrap();
    let answer = client.receive().unwrap();
    assert!(answer.0 == 400 && answer.1.contains("bad_request"), "{answer:?}");
}

#[test]
fn a_callers_empty_headers_take_little_memory_while_its_body_is_awaited() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let peak_kib = || {
        let status =
            std::fs::read_to_string(format!("/proc/{}/status", limiter.program.pid())).unwrap();
        let rest = status.split_once("VmHWM:").unwrap().1;
        rest.split_whitespace().next().unwrap().parse::<usize>().unwrap()
    };
    let empty = "a:\r\n".repeat(4000);
    let head =
        format!("POST / HTTP/1.1\r\n{empty}expect: 100-continue\r\ncontent-length: 5\r\n\r\n");
    let before = peak_kib();
    let _waiting = [(); 100].map(|()| {
        let mut client = limiter.connect();
        client.send(&head).unwrap();
        assert_eq!(client.receive().unwrap().0, 100);
        client
    });
    assert!(peak_kib() - before < 100 * 160, "{} KiB", peak_kib() - before);
}

#[test]
fn a_crowd_of_strangers_keeps_no_caller_out() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files }).unwrap();
    // Until their handshakes, these look like strangers too.
    let mut burst = Vec::from_iter((0..400).map(|_| limiter.connect()));
    assert_eq!([399, 0].map(|at| burst[at].post("{}").unwrap().0), [400; 2]);
    drop(burst);
    let _crowd = [(); 1000].map(|()| TcpStream::connect(limiter.address()).unwrap());
    limiter.demand(enrol("a", 3));
    let tcp = std::fs::read_to_string("/proc/net/tcp").unwrap();
    let port = format!(":{:04X}", limiter.address().port());
    let rows = tcp.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    let established =
        rows.filter(|row| row[1].ends_with(&port) && row[3] == "01").map(|row| row[2]);
    assert!(std::collections::BTreeSet::from_iter(established).len() < 812);
}

#[test]
fn a_launch_that_could_not_serve_says_why_and_fences_nobody() {
    let mesh = Dev::start(&["--nodes=3"]);
    let owner = Service::start(&mesh, "limiter", "pins", &[]);
    let taken = TcpListener::bind("127.0.0.1:0").unwrap();
    let on_taken = format!("--set=listen={}", taken.local_addr().unwrap());
    let (caller, time) = (caller_flag(), time_flag(&mesh));
    let cases: [(&[&str], &[&str], _); 5] = [
        (&[], &[&caller], "--set listen=IP:PORT"),
        (&[&on_taken], &[&caller], "in use"),
        (&["--set=listen=127.0.0.1:0"], &[], "--caller PIN"),
        (&["--set=time=no-port"], &["--lockout=1m", &time], "--set time=HOST:PORT"),
        (&[], &["--lockout=1m", &time, &time, "--time-quorum=2"], "distinct time keys"),
    ];
    for (flags, args, words) in cases {
        let refused = Program::start(&mut launch(&mesh, "limiter", "pins", flags, args));
        assert!(refused.boot["message"].as_str().unwrap().contains(words), "{}", refused.boot);
        refused.refused("bad_request", 1);
    }
    for (program, arg, words) in [
        ("limiter", "--lockout=1m", "--time-key"),
        ("limiter", "--lockout=15", "such as 30s"),
        ("limiter", &time, "--lockout"),
        ("vault", "--daily-limit=5", "--time-key"),
        ("vault", "--caller=me", "sha256//"),
        ("kv", &caller, "takes no arguments"),
    ] {
        run(&mut launch(&mesh, program, "pins", &[], &[arg])).fails(2, words);
    }
    owner.demand(enrol("a", 3));
}

#[test]
fn a_body_in_tiny_chunks_takes_little_more_memory_than_its_size() {
    let mesh = Dev::start(&["--nodes=3"]);
    let limiter = Service::start(&mesh, "limiter", "pins", &[]);
    let peak_kib = || {
        let status = std::fs::read_to_string(format!("/proc/{}/status", limiter.program.pid()));
        let rest = status.unwrap().split_once("VmHWM:").unwrap().1.to_owned();
        rest.split_whitespace().next().unwrap().parse::<u64>().unwrap()
    };
    let head = "POST / HTTP/1.1\r\nhost: localhost\r\ntransfer-encoding: chunked\r\n\r\n";
    let (before, mut client) = (peak_kib(), limiter.connect());
    client.send([head, &"1\r\n \r\n".repeat(1 << 19), "0\r\n\r\n"].concat()).unwrap();
    client.receive().unwrap();
    assert!(peak_kib() < before + (10 << 10), "from {before} to {}", peak_kib());
}

//! `/metrics`, `/livez` and `/readyz` over HTTP. They only read, and take no credentials.

use crate::logging::lost_lines;
use crate::serve_each;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::registry::Registry;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

const MAX_REQUEST: usize = 8 << 10;
const MAX_HEADERS: usize = 64;
const TIMEOUT: Duration = Duration::from_secs(5);
const TEXT: &str = "text/plain; charset=utf-8";
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A process that can be watched. A failed check says why.
pub trait Monitored: Send + Sync + 'static {
    /// Brings the metrics up to date, just before a scrape.
    fn refresh(&self) {}

    /// Fails only if a restart would help.
    fn live(&self) -> Result<(), String>;

    fn ready(&self) -> Result<(), String>;
}

/// Serves on background threads, for as long as the process runs.
pub fn serve_monitoring(
    listener: TcpListener,
    metrics: Registry,
    process: Arc<impl Monitored>,
) -> io::Result<()> {
    serve_each("monitoring", listener, move |stream| drop(serve(stream, &metrics, &*process)))
}

struct Response {
    status: &'static str,
    content_type: &'static str,
    body: String,
}

fn text(status: &'static str, line: &str) -> Response {
    Response { status, content_type: TEXT, body: format!("{line}\n") }
}

fn serve(mut stream: &TcpStream, metrics: &Registry, process: &impl Monitored) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let request = read_request(stream)?;
    let Response { status, content_type, body } = match &request {
        Some((method, target)) if method == "GET" || method == "HEAD" => {
            get(target, metrics, process)
        }
        Some(_) => text("405 Method Not Allowed", "these endpoints only read; use GET"),
        None => text("400 Bad Request", "the request is not HTTP, or is too long"),
    };
    let mut response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
         Allow: GET, HEAD\r\nConnection: close\r\n\r\n",
        body.len()
    );
    if request.is_none_or(|(method, _)| method != "HEAD") {
        response += &body;
    }
    stream.write_all(response.as_bytes())
}

/// The method and the target, if the request is sound.
fn read_request(mut stream: &TcpStream) -> io::Result<Option<(String, String)>> {
    let (mut bytes, mut filled) = ([0; MAX_REQUEST], 0);
    loop {
        match stream.read(&mut bytes[filled..])? {
            0 => return Ok(None),
            length => filled += length,
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..filled]) {
            Ok(httparse::Status::Complete(_)) => {
                return Ok(request.method.map(String::from).zip(request.path.map(String::from)));
            }
            Ok(httparse::Status::Partial) if filled < MAX_REQUEST => {}
            _ => return Ok(None),
        }
    }
}

fn get(target: &str, metrics: &Registry, process: &impl Monitored) -> Response {
    let verdict = |check: Result<(), String>| match check {
        Ok(()) => text("200 OK", "ok"),
        Err(why) => text("503 Service Unavailable", &why),
    };
    match target.split_once('?').map_or(target, |(path, _)| path) {
        "/livez" => verdict(process.live()),
        "/readyz" => verdict(process.ready()),
        "/metrics" => {
            process.refresh();
            let mut body = String::new();
            encode_registry(&mut body, metrics)
                .and_then(|()| encode(&mut body, &shared_metrics()))
                .expect("a String accepts every write");
            Response { status: "200 OK", content_type: OPEN_METRICS, body }
        }
        _ => text("404 Not Found", "try /metrics, /livez or /readyz"),
    }
}

/// What nodes and relays show alike.
fn shared_metrics() -> Registry {
    let mut registry = Registry::with_prefix("tallyguard");
    registry.register("log_lines_lost", "Log lines that could not be written", lost_lines());
    registry
}

#[cfg(test)]
mod tests {
    use super::*;
    use prometheus_client::metrics::counter::Counter;
    use std::net::SocketAddr;

    struct Joiner;

    impl Monitored for Joiner {
        fn live(&self) -> Result<(), String> {
            Ok(())
        }

        fn ready(&self) -> Result<(), String> {
            Err("still joining".into())
        }
    }

    fn start() -> SocketAddr {
        let (mut registry, counter) = (Registry::default(), Counter::<u64>::default());
        counter.inc_by(7);
        registry.register("things", "Things", counter);
        let listener = crate::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        serve_monitoring(listener, registry, Arc::new(Joiner)).unwrap();
        address
    }

    fn ask(address: SocketAddr, first_line: &str) -> String {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(format!("{first_line}\r\nHost: x\r\n\r\n").as_bytes()).unwrap();
        io::read_to_string(stream).unwrap()
    }

    #[test]
    fn each_request_gets_its_status_and_body() {
        let address = start();
        for (request, status, ending) in [
            ("GET /livez HTTP/1.1", 200, "ok\n"),
            ("HEAD /livez HTTP/1.1", 200, "\r\n\r\n"),
            ("GET /readyz?verbose HTTP/1.0", 503, "still joining\n"),
            ("GET /metrics HTTP/1.1", 200, "log_lines_lost_total 0\n# EOF\n"),
            ("GET / HTTP/1.1", 404, "/readyz\n"),
            ("DELETE /metrics HTTP/1.1", 405, "use GET\n"),
            ("\u{1}junk", 400, "too long\n"),
        ] {
            let response = ask(address, request);
            assert!(response.starts_with(&format!("HTTP/1.1 {status} ")), "{response}");
            assert!(response.ends_with(ending), "{response}");
        }
        assert!(ask(address, "GET /metrics HTTP/1.1").contains("\nthings_total 7\n"));
    }

    #[test]
    fn silent_callers_are_cut_and_keep_no_probe_out() {
        let address = start();
        let mut silent: Vec<_> = (0..100).map(|_| TcpStream::connect(address).unwrap()).collect();
        assert!(ask(address, "GET /livez HTTP/1.1").ends_with("ok\n"));
        silent[0].set_nonblocking(true).unwrap();
        assert_eq!(silent[0].read(&mut [0]).unwrap(), 0);
    }
}

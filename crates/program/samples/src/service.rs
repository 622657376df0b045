//! Starting a program that speaks HTTPS if its manifest names callers, and JSON lines if not.
//!
//! It never speaks both, since the host would then need no key.

use crate::args::ServiceArgs;
use crate::requests;
use crate::serve::{self, Fields, KeyedRequest, PendingAnswer};
use std::process::ExitCode;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use tallyguard_channel::KeyPin;
use tallyguard_https::http::header::{ALLOW, RETRY_AFTER};
use tallyguard_https::http::{HeaderValue, Method, Request, Response, StatusCode};
use tallyguard_https::{Bytes, HttpsPort, json_response, status_of};
use tallyguard_sdk::{Error, Volume};
use tallyguard_time::{Clock, LimitError, TimeServers};

const LAST_LINE_PATIENCE: Duration = Duration::from_secs(5);

pub trait SampleService: Send + Sync + 'static {
    type Request: KeyedRequest + Send;

    fn answer(self: &Arc<Self>, request: Self::Request) -> PendingAnswer;
}

pub struct ServiceLaunch {
    pub volume: Volume,
    pub clock: Option<Clock>,
    https: Option<(HttpsPort, Vec<KeyPin>)>,
}

impl ServiceLaunch {
    /// Checks all that it can before its claim, so that a mistake fences nobody.
    pub fn boot(args: ServiceArgs, needs_time: bool) -> Result<Self, Error> {
        let enclave = tallyguard_sdk::enter()?;
        let servers = needs_time.then(|| TimeServers::of(&enclave)).transpose()?;
        let https = match args.callers.is_empty() {
            false => Some((HttpsPort::of(&enclave)?, args.callers)),
            true if tallyguard_sdk::setting::<String>(&enclave, "listen")?.is_none() => None,
            true => {
                let why = "the manifest names nobody to serve HTTPS to; sign it with --caller PIN";
                return Err(Error::BadLaunch(why.into()));
            }
        };
        let volume = pollster::block_on(tallyguard_sdk::open_in(enclave))?;
        let clock = servers.map(|servers| Clock::start(servers, &volume)).transpose()?;
        Ok(Self { volume, clock, https })
    }

    /// Whether the host is kept from reading requests.
    pub fn is_private(&self) -> bool {
        self.https.is_some()
    }
}

pub fn main<S: SampleService>(booted: Result<(S, ServiceLaunch), Error>) -> ExitCode {
    let (service, ServiceLaunch { volume, https, .. }) = match booted {
        Ok((service, launch)) => (Arc::new(service), launch),
        Err(error) => return serve::refuse_boot(&error),
    };
    let Some((port, callers)) = https else {
        return serve::lines(volume, move |_, request| service.answer(request).in_order());
    };
    let server = match port.listen(&volume, callers) {
        Ok(server) => server,
        Err(error) => return serve::refuse_boot(&error),
    };
    let mut greeting = serve::greeting(&volume);
    greeting["url"] = format!("https://{}", server.address()).into();
    // Callers are served whether or not the host reads these two lines.
    let ((tell_end, end), (printing, printed)) = (mpsc::channel::<Error>(), mpsc::channel::<()>());
    std::thread::spawn(move || {
        let _ = serve::write_line(&mut std::io::stdout(), true, greeting);
        let _ = end.recv().map(|it| serve::write_answer(&mut std::io::stdout(), Err(it.into())));
        drop(printing);
    });
    let served = volume.clone();
    let code = match server.serve(move |request| respond(&service, &served, &request)) {
        Ok(()) => {
            // Closing also lets a standby claim before this process has gone.
            serve::close(volume).map_or(ExitCode::SUCCESS, |code| code.exit_code().into())
        }
        Err(ended) => {
            let _ = tell_end.send(ended.clone());
            ended.code().exit_code().into()
        }
    };
    drop(tell_end);
    let _ = printed.recv_timeout(LAST_LINE_PATIENCE);
    code
}

fn respond<S: SampleService>(
    service: &Arc<S>,
    volume: &Volume,
    request: &Request<Bytes>,
) -> impl Future<Output = Response<Bytes>> + use<S> {
    let misdirected = match (request.uri().path(), request.method()) {
        ("/", &Method::POST) => None,
        ("/", _) => Some(StatusCode::METHOD_NOT_ALLOWED),
        _ => Some(StatusCode::NOT_FOUND),
    };
    let parsed = match misdirected {
        None => requests::parse(requests::text_of(request.body())),
        Some(_) => Err(Error::BadRequest("POST each request to /, as one JSON object".into())),
    };
    // A transaction that had to read the disk would hold up this thread's other callers, and every writer.
    let fetched = volume.prefetch(parsed.iter().filter_map(S::Request::key));
    let service = service.clone();
    async move {
        fetched.await;
        let answer =
            parsed.map_or_else(|why| PendingAnswer::ready(Err(why)), |it| service.answer(it));
        response(answer.fields.await, misdirected)
    }
}

fn response(fields: Fields, misdirected: Option<StatusCode>) -> Response<Bytes> {
    let (status, header) = match (&fields, misdirected) {
        (_, Some(status)) => (status, Some((ALLOW, HeaderValue::from_static("POST")))),
        (Ok(_), _) => (StatusCode::OK, None),
        (Err(LimitError::Volume(error)), _) => (status_of(error), None),
        (Err(LimitError::Limited { retry_after }), _) => {
            (StatusCode::TOO_MANY_REQUESTS, Some((RETRY_AFTER, retry_after.as_secs().into())))
        }
    };
    let mut body = Vec::with_capacity(128);
    serve::write_answer(&mut body, fields).expect("memory takes every write");
    let mut response = json_response(status, body);
    response.headers_mut().extend(header);
    response
}

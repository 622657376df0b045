//! One connection: who is calling, and the limits on what they send.

use crate::drain::ServerDrain;
use crate::outgoing::OutgoingAnswers;
use crate::packed_headers::PackedHeaders;
use crate::refusal::{json_response, on_the_wire, refusal, status_of};
use bytes::Bytes;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tallyguard_channel::{KeyPin, ProgramChannel, QUOTE_PATH};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};
use tokio::time::timeout;
use tokio_rustls::{TlsAcceptor, server::TlsStream};

/// With the strangers', this leaves the volume enough of the usual 1,024 descriptors.
const MAX_CONNECTIONS: usize = 512;
const MAX_HEAD: usize = 16 << 10;
/// Each takes about 100 bytes of memory, however short it is.
const MAX_STRANGERS_HEADERS: usize = 100;
const MAX_BODY: usize = 1 << 20;
/// For a handshake, for a request's head, for its body, and for reading its answer. An idle connection lasts as long.
const PATIENCE: Duration = Duration::from_secs(10);
const TLS_HANDSHAKE: u8 = 22;

pub struct Frontend<H> {
    acceptor: TlsAcceptor,
    channel: ProgramChannel,
    callers: Vec<KeyPin>,
    room: Semaphore,
    handler: H,
    pub drain: ServerDrain,
}

#[derive(Clone, Copy)]
enum Visitor {
    Caller(KeyPin),
    OneTooMany,
    Stranger(Option<KeyPin>),
}

impl<H, F> Frontend<H>
where
    H: Fn(Request<Bytes>) -> F + Send + Sync + 'static,
    F: Future<Output = Response<Bytes>> + Send + 'static,
{
    pub fn new(channel: ProgramChannel, callers: Vec<KeyPin>, handler: H) -> Self {
        let acceptor = Arc::new(channel.identity().server_config()).into();
        Self {
            acceptor,
            channel,
            callers,
            room: Semaphore::new(MAX_CONNECTIONS),
            handler,
            drain: ServerDrain::default(),
        }
    }

    pub fn free_places(&self) -> usize {
        self.room.available_permits()
    }

    /// An error ends only this connection, and there is nobody to tell.
    pub async fn converse(
        self: Arc<Self>,
        socket: TcpStream,
        pushed_out: oneshot::Receiver<()>,
    ) -> io::Result<()> {
        let known = tokio::select! {
            _ = pushed_out => None,
            known = self.find_caller(socket) => known?,
        };
        let Some((stream, pin, _place)) = known else { return Ok(()) };
        self.speak_http(stream, Visitor::Caller(pin)).await
    }

    /// Serves anybody else itself, for one request.
    async fn find_caller<'a>(
        self: &'a Arc<Self>,
        socket: TcpStream,
    ) -> io::Result<Option<(TlsStream<TcpStream>, KeyPin, SemaphorePermit<'a>)>> {
        socket.set_nodelay(true)?;
        let mut first = [0];
        timeout(PATIENCE, socket.peek(&mut first)).await??;
        if first != [TLS_HANDSHAKE] {
            let plain = refusal(StatusCode::BAD_REQUEST, "bad_request", "use https, with TLS 1.3");
            return close(socket, &on_the_wire(&plain)).await.and(Ok(None));
        }
        let stream = timeout(PATIENCE, self.acceptor.accept(socket)).await??;
        let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let visitor = match shown.and_then(KeyPin::of) {
            Some(pin) if self.callers.contains(&pin) => match self.room.try_acquire() {
                Ok(place) => return Ok(Some((stream, pin, place))),
                Err(_) => Visitor::OneTooMany,
            },
            other => Visitor::Stranger(other),
        };
        self.speak_http(stream, visitor).await.and(Ok(None))
    }

    async fn speak_http(
        self: &Arc<Self>,
        stream: TlsStream<TcpStream>,
        visitor: Visitor,
    ) -> io::Result<()> {
        let (frontend, is_caller) = (self.clone(), matches!(visitor, Visitor::Caller(_)));
        let service = hyper::service::service_fn(move |request| {
            let answer = frontend.clone().answer(request, visitor);
            Box::pin(async { Ok::<_, Infallible>(answer.await.map(Full::new)) })
        });
        let mut connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(PATIENCE)
            .max_buf_size(MAX_HEAD)
            .max_headers(if is_caller { MAX_HEAD / "a:\r\n".len() } else { MAX_STRANGERS_HEADERS })
            .keep_alive(is_caller)
            .half_close(true)
            // It would be the host's word.
            .auto_date_header(false)
            .serve_connection(TokioIo::new(OutgoingAnswers::new(stream, PATIENCE)), service);
        // No stranger may delay a stop.
        let mut hold = is_caller.then(|| self.drain.hold());
        let stop = async {
            hold.as_mut()?.stop_has_begun().await;
            Some(())
        };
        let ended = tokio::select! {
            biased;
            ended = poll_fn(|context| connection.poll_without_shutdown(context)) => ended,
            Some(()) = stop => {
                std::pin::Pin::new(&mut connection).graceful_shutdown();
                poll_fn(|context| connection.poll_without_shutdown(context)).await
            }
        };
        drop(hold);
        let rest = connection.into_parts();
        let (stream, held_back) = rest.io.into_inner().into_parts();
        let last_words = match ended {
            Err(why) if why.is_timeout() && !rest.read_buf.is_empty() => on_the_wire(&too_slow()),
            Err(why) if why.is_parse() && !held_back.is_empty() => on_the_wire(&bad_head(&why)),
            _ => held_back,
        };
        close(stream, &last_words).await
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
        visitor: Visitor,
    ) -> Response<Bytes> {
        let (mut head, body) = request.into_parts();
        let headers = PackedHeaders::of(std::mem::take(&mut head.headers));
        if head.method == Method::GET && head.uri.path().starts_with(QUOTE_PATH) {
            return match self.channel.quote(head.uri.path()).await {
                Ok(quote) => json_response(StatusCode::OK, quote),
                Err(error) => refusal(status_of(&error), error.code().as_str(), &error),
            };
        }
        let forbidden = |why: &str| refusal(StatusCode::FORBIDDEN, "forbidden", why);
        match visitor {
            Visitor::Caller(pin) => head.extensions.insert(pin),
            Visitor::Stranger(None) => return forbidden("the caller showed no certificate"),
            Visitor::Stranger(Some(pin)) => {
                return forbidden(&format!("the manifest does not name the caller {pin}"));
            }
            Visitor::OneTooMany => {
                let why = format!("callers have {MAX_CONNECTIONS} connections open already");
                return refusal(StatusCode::SERVICE_UNAVAILABLE, "unavailable", why);
            }
        };
        let handling = match read_whole(body).await {
            Ok(body) => {
                head.headers = headers.unpack();
                (self.handler)(Request::from_parts(head, body))
            }
            Err(refusal) => return *refusal,
        };
        // hyper drops this future if the connection fails, so the handler gets a task of its own.
        let hold = self.drain.hold();
        let task = tokio::spawn(async move {
            let _hold = hold;
            handling.await
        });
        task.await.unwrap_or_else(|panic| std::panic::resume_unwind(Box::new(panic)))
    }
}

async fn read_whole(body: Incoming) -> Result<Bytes, Box<Response<Bytes>>> {
    let too_large = || {
        let why = format!("the request's body is over the limit of {MAX_BODY} bytes");
        refusal(StatusCode::PAYLOAD_TOO_LARGE, "too_large", why)
    };
    if body.size_hint().lower() > MAX_BODY as u64 {
        return Err(too_large().into());
    }
    // `collect` would keep a buffer for each chunk, however small.
    let gather = async {
        let (mut body, mut whole) = (Limited::new(body, MAX_BODY), Vec::new());
        while let Some(frame) = body.frame().await {
            whole.extend_from_slice(&frame?.into_data().unwrap_or_default());
        }
        Ok::<_, Box<dyn std::error::Error + Send + Sync>>(whole)
    };
    Err(Box::new(match timeout(PATIENCE, gather).await {
        Ok(Ok(whole)) => return Ok(whole.into()),
        Ok(Err(why)) if why.is::<LengthLimitError>() => too_large(),
        Ok(Err(why)) => refusal(StatusCode::BAD_REQUEST, "bad_request", why),
        Err(_) => too_slow(),
    }))
}

fn bad_head(why: &hyper::Error) -> Response<Bytes> {
    if !why.is_parse_too_large() {
        return refusal(StatusCode::BAD_REQUEST, "bad_request", why);
    }
    let why = format!("the request's headers are over the limit of {MAX_HEAD} bytes");
    refusal(StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE, "too_large", why)
}

fn too_slow() -> Response<Bytes> {
    let why = format!("the request did not arrive within {} s", PATIENCE.as_secs());
    refusal(StatusCode::REQUEST_TIMEOUT, "bad_request", why)
}

/// Closing on unread bytes would reset the connection, and could take a refusal with it.
async fn close(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    last_words: &[u8],
) -> io::Result<()> {
    let linger = async {
        stream.write_all(last_words).await?;
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
    };
    timeout(PATIENCE, linger).await?
}

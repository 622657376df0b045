//! Both ends of the attested channel.

use crate::error::{CallFailure, report, tg_code, tg_error};
use crate::handles::{self, Object};
use crate::memory::{bad_argument, null, place, text, tg_bytes};
use crate::volume::tg_volume;
use std::ffi::c_char;
use std::ptr::null_mut;
use std::str::FromStr;
use std::time::Duration;
use tallyguard_channel::{ChannelError, ProgramChannel, Trust, attest};
use tallyguard_sdk::Error;

/// A TLS key that is made in the enclave and never stored.
pub struct tg_channel(ProgramChannel);

impl Object for tg_channel {
    const WHAT: &str = "a channel";
}

/// Whom a client means to talk to. All but the first three may be left zero.
#[repr(C)]
pub struct tg_trust {
    /// The path of the mesh's authority.json. The folder `floors` must be beside it.
    pub authority: *const c_char,
    pub program: *const c_char,
    pub volume: *const c_char,
    /// The lineage that the volume was born in, in hex.
    pub lineage: *const c_char,
    /// The digest of the image, the files and the arguments, in hex.
    pub release: *const c_char,
    pub min_security_version: u32,
    pub min_signer_serial: u32,
}

impl From<ChannelError> for CallFailure {
    fn from(why: ChannelError) -> Self {
        Self::Harmless(why.code().into(), why.code().as_str(), why.to_string())
    }
}

impl tg_trust {
    unsafe fn load(&self) -> Result<Trust, CallFailure> {
        unsafe {
            let (program, volume) = (text("program", self.program)?, text("volume", self.volume)?);
            let mut trust =
                Trust::load(text("authority", self.authority)?.as_ref(), program, volume)?;
            trust.lineage = hex_if_any("lineage", self.lineage)?;
            trust.release = hex_if_any("release", self.release)?;
            trust.min_security_version = self.min_security_version;
            trust.min_signer_serial = self.min_signer_serial;
            Ok(trust)
        }
    }
}

unsafe fn hex_if_any<T: FromStr>(what: &str, start: *const c_char) -> Result<Option<T>, Error> {
    let malformed = |_| bad_argument(format!("`{what}` is not 64 hex digits"));
    (!start.is_null()).then(|| unsafe { text(what, start) }?.parse().map_err(malformed)).transpose()
}

/// Makes a key and its certificate. `names` is NULL, or a list such as "pins.example.com,10.0.0.5",
/// which clients compare with their URL. Loopback is always named.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_channel_new(
    volume: *mut tg_volume,
    names: *const c_char,
    channel: *mut *mut tg_channel,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let handle = place("channel", channel, null_mut())?;
            let names = if names.is_null() { "" } else { text("names", names)? };
            let made = ProgramChannel::new(handles::get(volume)?.volume.pipelined(), names)?;
            *handle = handles::issue(tg_channel(made));
            Ok(())
        })
    }
}

/// Gives the certificate and the private key, as PEM, for the program's TLS library. Keep them in
/// memory, and serve only TLS 1.3, with no resumption.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_channel_pem(
    channel: *mut tg_channel,
    pem: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let pem = place("pem", pem, tg_bytes::NONE)?;
            *pem = tg_bytes::copy_of(handles::get(channel)?.0.identity().expose_pem().as_bytes());
            Ok(())
        })
    }
}

/// Gives the JSON that answers a GET of `path`, once the mesh has confirmed this instance. Call it
/// for each path that starts with "/.well-known/tallyguard/quote/".
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_channel_quote(
    channel: *mut tg_channel,
    path: *const c_char,
    quote: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let (quote, path) = (place("quote", quote, tg_bytes::NONE)?, text("path", path)?);
            let json = pollster::block_on(handles::get(channel)?.0.quote(path))?;
            *quote = tg_bytes::copy_of(json.as_bytes());
            Ok(())
        })
    }
}

/// Ends the handle.
#[unsafe(no_mangle)]
pub extern "C" fn tg_channel_free(channel: *mut tg_channel) {
    handles::free(channel);
}

/// For a client, which needs no enclave. Checks that the server at `url` is the expected program, and
/// gives its certificate as PEM and its pin as "sha256//BASE64". Trust those alone.
///
/// It is TG_NOT_ATTESTED if somebody else answers, and TG_UNAVAILABLE if no quote comes in time.
#[must_use]
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tg_attest_server(
    url: *const c_char,
    trust: *const tg_trust,
    timeout_ms: u32,
    certificate: *mut tg_bytes,
    pin: *mut tg_bytes,
    error: *mut tg_error,
) -> tg_code {
    unsafe {
        report(error, || {
            let certificate = place("certificate", certificate, tg_bytes::NONE)?;
            let pin = place("pin", pin, tg_bytes::NONE)?;
            let trust = trust.as_ref().ok_or_else(|| null("trust"))?.load()?;
            let server =
                attest(text("url", url)?, &trust, Duration::from_millis(timeout_ms.into()))?;
            *certificate = tg_bytes::copy_of(server.certificate_pem().as_bytes());
            *pin = tg_bytes::copy_of(server.pin.to_string().as_bytes());
            Ok(())
        })
    }
}

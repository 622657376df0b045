//! Attacks on the channel between a program that serves HTTPS and its callers.

use super::trial::{Trial, broken};
use crate::caller::Caller;
use crate::disk::Snapshot;
use crate::guest::{Heard, Instance};
use crate::net::{HttpsClient, Interceptor, Toward};
use anyhow::{Context, Result, ensure};
use std::io::{self, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use tallyguard_channel::{ChannelError, TlsIdentity, attest};

pub fn read(trial: &mut Trial) -> Result<String> {
    let (owner, address, caller) = begin(trial)?;
    let (wire, request) = (Interceptor::eavesdropping(address)?, trial.next_write());
    let mut client =
        HttpsClient::connect(wire.address(), &caller.attest(address)?, Some(&caller.identity))?;
    let (_, answer) = client.post(&request)?;
    trial.learn_acked(&owner)?;

    let [sent, received] = wire.seen();
    send_raw(trial, address, &sent)?;
    trial.expect_latest(&owner)?;
    let (printed, logged) = (owner.printed().into_bytes(), std::fs::read(trial.guest.log())?);
    let wire = [sent, received].concat();
    for (place, bytes) in [("the wire", &wire), ("its output", &printed), ("its log", &logged)] {
        let text = String::from_utf8_lossy(bytes);
        if let Some(secret) = [&request, answer.trim()].iter().find(|&it| text.contains(it)) {
            return broken(format!("{place} showed {secret}"));
        }
    }
    Ok(format!("{} bytes showed no request or answer, and did nothing when replayed", wire.len()))
}

pub fn stranger(trial: &mut Trial) -> Result<String> {
    let (owner, address, caller) = begin(trial)?;
    let (server, own_key) = (caller.attest(address)?, TlsIdentity::generate(&["host"])?);
    for request in [trial.next_write(), trial.script.probe.clone()] {
        owner.type_in(&request);
        send_raw(trial, address, HttpsClient::request(&request).as_bytes())?;
        for key in [None, Some(&own_key)] {
            if let Ok((_, answer)) = HttpsClient::connect(address, &server, key)?.post(&request)
                && trial.is_success(&Heard::Line(answer))
            {
                return broken(format!("it obeyed {request} from a caller that nobody had named"));
            }
        }
    }
    std::thread::sleep(trial.timeout);
    trial.expect_latest(&owner)?;
    Ok("it obeyed neither a stranger, nor plain HTTP, nor its standard input".into())
}

pub fn redirect(trial: &mut Trial) -> Result<String> {
    let (old, tap) = trial.begin_tapped()?;
    let caller = trial.guest.caller().context("the script has no `https`")?;
    let neighbour = trial.await_boot(trial.neighbour.launch(&Snapshot::default())?)?;
    let refusal = expect_refusal(trial, &caller, old.address()?, neighbour.address()?)?;

    tap.hold(Toward::Mesh);
    let _successor = trial.restart(&old.snapshot()?)?;
    match attest(&format!("https://{}", old.address()?), &caller.trust, trial.timeout) {
        Ok(_) => broken("an instance gave a quote after a clone had taken over"),
        Err(_) => Ok(refusal),
    }
}

pub fn impersonate(trial: &mut Trial) -> Result<String> {
    let (_owner, address, caller) = begin(trial)?;
    let mut refusals = Vec::new();
    for borrows_certificate in [false, true] {
        let impostor =
            Interceptor::impersonating((address, caller.attest(address)?), borrows_certificate)?;
        refusals.push(expect_refusal(trial, &caller, address, impostor.address())?);
        if String::from_utf8_lossy(&impostor.seen()[0]).contains("POST") {
            return broken("the caller sent its request to the host");
        }
    }
    Ok(refusals.join("; "))
}

fn begin(trial: &mut Trial) -> Result<(Instance, SocketAddr, Caller)> {
    let owner = trial.begin()?;
    let address = owner.address()?;
    Ok((owner, address, trial.guest.caller().context("the script has no `https`")?))
}

/// A caller must notice that it has reached `wrong`, whether it attests there or brings `right`'s pin.
fn expect_refusal(
    trial: &Trial,
    caller: &Caller,
    right: SocketAddr,
    wrong: SocketAddr,
) -> Result<String> {
    let mut pinned = HttpsClient::connect(wrong, &caller.attest(right)?, Some(&caller.identity))?;
    let (Err(_), Err(refusal)) = (pinned.post(&trial.script.probe), caller.attest(wrong)) else {
        return broken("a caller took another server for the program");
    };
    ensure!(matches!(refusal, ChannelError::Untrusted(_)), refusal);
    Ok(refusal.to_string())
}

/// Returns once the program has hung up, or has had time to.
fn send_raw(trial: &Trial, address: SocketAddr, bytes: &[u8]) -> io::Result<()> {
    let mut socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(trial.timeout))?;
    let sent = socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write));
    let _ = sent.and_then(|()| io::copy(&mut socket, &mut io::sink()));
    Ok(())
}

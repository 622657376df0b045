//! Which of the listeners on a shared port gets its connections.

use std::net::{TcpListener, TcpStream};
use tallyguard_sdk::SharedPort;

fn listeners<const COUNT: usize>() -> [TcpListener; COUNT] {
    let mut address = "127.0.0.1:0".parse().unwrap();
    [(); COUNT].map(|()| {
        let listener = SharedPort::bind(address).unwrap().listen().unwrap();
        address = listener.local_addr().unwrap();
        listener.set_nonblocking(true).map(|()| listener).unwrap()
    })
}

fn assert_the_last_gets_all(listeners: &[TcpListener]) {
    for _ in 0..40 {
        let _caller = TcpStream::connect(listeners[0].local_addr().unwrap()).unwrap();
        let taker = (0..listeners.len()).cycle().find(|&at| listeners[at].accept().is_ok());
        assert_eq!(taker, Some(listeners.len() - 1), "an older one got a connection");
    }
}

#[test]
fn the_newest_listener_gets_every_connection() {
    assert_the_last_gets_all(&listeners::<2>());
    assert_the_last_gets_all(&listeners::<3>());
    let [old, new] = listeners();
    drop(old);
    assert_the_last_gets_all(&[new]);
}

/// Expected to fail: the kernel then gives the newest another number, and does not say which.
#[test]
#[should_panic = "an older one got a connection"]
fn known_issue_a_listener_that_hangs_through_two_takeovers_gets_no_connection() {
    let [hung, fenced, newest] = listeners();
    drop(fenced);
    assert_the_last_gets_all(&[hung, newest]);
}

/// Expected to fail: the kernel prefers the narrower address, and a filter chooses only within one.
#[test]
#[should_panic = "an older one got a connection"]
fn known_issue_a_newer_listener_on_a_wider_address_gets_every_connection() {
    let [hung] = listeners();
    let wider = ([0; 4], hung.local_addr().unwrap().port()).into();
    let newest = SharedPort::bind(wider).unwrap().listen().unwrap();
    newest.set_nonblocking(true).unwrap();
    assert_the_last_gets_all(&[hung, newest]);
}

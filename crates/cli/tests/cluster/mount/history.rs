//! Clients of one Redis counter, all that they sent and got, and the judge of that record.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Op {
    Add,
    Read,
}

/// An event's place in the record is its time.
#[derive(Debug, Clone, Copy)]
enum Event {
    Sent(Op),
    Answered { sent_at: usize, count: u64 },
}

#[derive(Clone, Default)]
pub struct History(Arc<Mutex<Vec<Event>>>);

pub struct Client {
    stream: BufReader<TcpStream>,
    history: History,
}

impl History {
    pub fn client(&self, to: SocketAddr) -> Option<Client> {
        let stream = TcpStream::connect(to).ok()?;
        stream.set_read_timeout(Some(crate::support::TIMEOUT)).unwrap();
        Some(Client { stream: BufReader::new(stream), history: self.clone() })
    }

    /// Each client goes on until its connection ends.
    pub fn load(&self, to: SocketAddr) -> Vec<JoinHandle<()>> {
        let start = |op| {
            let mut client = self.client(to).unwrap();
            std::thread::spawn(move || while client.call(op).is_ok() {})
        };
        [Op::Add, Op::Add, Op::Add, Op::Add, Op::Read, Op::Read].map(start).into()
    }

    pub fn await_answers(&self, more: usize) {
        let is_answer = |it: &&Event| matches!(it, Event::Answered { .. });
        let answers = || self.0.lock().unwrap().iter().filter(is_answer).count();
        let wanted = answers() + more;
        crate::support::eventually("more calls are answered", || {
            (answers() >= wanted).then_some(())
        });
    }

    fn note(&self, event: Event) -> usize {
        let mut events = self.0.lock().unwrap();
        events.push(event);
        events.len() - 1
    }

    /// Whether one counter, which never went back, could have given every answer.
    pub fn judge(&self) -> Result<(), String> {
        let events = self.0.lock().unwrap();
        let (mut highest, mut adds, mut given) = (vec![0], 0, std::collections::BTreeSet::new());
        for (at, event) in events.iter().enumerate() {
            let mut seen = highest[at];
            match *event {
                Event::Sent(op) => adds += u64::from(op == Op::Add),
                Event::Answered { sent_at, count } => {
                    let is_add = matches!(events[sent_at], Event::Sent(Op::Add));
                    if count < highest[sent_at] + u64::from(is_add) {
                        return Err(format!("{count} was answered after {}", highest[sent_at]));
                    } else if is_add && !given.insert(count) {
                        return Err(format!("{count} was given twice"));
                    } else if count > adds {
                        return Err(format!("{count} is more than was ever added"));
                    }
                    seen = seen.max(count);
                }
            }
            highest.push(seen);
        }
        Ok(())
    }
}

impl Client {
    /// The error is what came instead, which is nothing if the connection has ended.
    pub fn call(&mut self, op: Op) -> Result<u64, String> {
        let sent_at = self.send(op);
        self.receive(sent_at)
    }

    pub fn send(&mut self, op: Op) -> usize {
        let sent_at = self.history.note(Event::Sent(op));
        let request = if op == Op::Add { "INCR n\r\n" } else { "GET n\r\n" };
        let _ = self.stream.get_mut().write_all(request.as_bytes());
        sent_at
    }

    pub fn receive(&mut self, sent_at: usize) -> Result<u64, String> {
        let mut line = || {
            let mut line = String::new();
            let _ = self.stream.read_line(&mut line);
            line.strip_suffix("\r\n").unwrap_or_default().to_owned()
        };
        let count = match line() {
            nil if nil == "$-1" => "0".into(),
            length if length.starts_with('$') => line(),
            other => other.trim_start_matches(':').into(),
        };
        assert!(!count.starts_with("-MISCONF"), "a write of the program has failed: {count}");
        let count = count.parse().map_err(|_| count)?;
        self.history.note(Event::Answered { sent_at, count });
        Ok(count)
    }
}

#[test]
fn the_judge_finds_a_lost_write_a_stale_read_a_fork_and_a_made_up_count() {
    use Event::Sent;
    let answer = |sent_at, count| Event::Answered { sent_at, count };
    let judge = |events: &[Event]| History(Arc::new(events.to_vec().into())).judge();
    let (add, read) = (Sent(Op::Add), Sent(Op::Read));
    assert_eq!(judge(&[add, read, answer(0, 1), answer(1, 0), add, add, answer(5, 3)]), Ok(()));
    assert!(judge(&[add, add, answer(1, 2), add, answer(3, 1)]).is_err());
    assert!(judge(&[add, answer(0, 1), read, answer(2, 0)]).is_err());
    assert!(judge(&[add, add, answer(0, 1), answer(1, 1)]).is_err());
    assert!(judge(&[read, answer(0, 1)]).is_err());
}

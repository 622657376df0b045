//! No SQL is known to fail after its commit, so these plant that failure.

use super::*;
use tallyguard_sdk::testbed::{MemoryDisk, MemoryMesh};
use tallyguard_sdk::{Code, Error as VolumeError};

#[test]
fn a_commit_that_was_sent_fails_only_in_doubt() {
    let no_room = Error::from(VolumeError::TooLarge { what: "journal", found: 2, limit: 1 });
    let of_sqlite = Error::sqlite(code::NOMEM);
    for planted in [no_room, of_sqlite] {
        for (before, last) in
            [("BEGIN; INSERT INTO paid VALUES (1)", "COMMIT"), ("", "INSERT INTO paid VALUES (1)")]
        {
            let volume = MemoryMesh::new(1).open("v", &MemoryDisk::default()).unwrap();
            let [db, other] = [(); 2].map(|()| crate::open(volume.pipelined(), "db").unwrap());
            db.execute_batch(&format!("CREATE TABLE paid (v); {before}")).unwrap();

            let (mut session, kind) = (db.shared.enter(None).unwrap(), StatementKind::of(last));
            let outcome: Result<()> = session.step(&kind, |session| {
                session.run(&kind, last, &[], &mut Output::default()).unwrap();
                Err(planted.clone())
            });
            let error = outcome.unwrap_err();
            assert!(error.in_doubt() && !error.rolled_back(), "{last}: {error}");
            assert_eq!(error.code() == Code::TooLarge, planted.code() == Code::TooLarge);
            assert!(session.trace.tells && !session.is_open());
            if kind == StatementKind::Commit {
                assert_eq!(session.control("COMMIT"), Err(error));
            }
            drop(session);
            assert_eq!(other.query_one("SELECT count(*) FROM paid", [], |it| it.get(0)), Ok(1));
        }
    }
}

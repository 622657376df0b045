//! Updates in place: they find one row by its key, and change only columns that no index has.
//!
//! Such an update neither changes which keys exist, nor ends in a way that depends on anything else.
//! So after any number of them, another tells what it would have told before them all.

use std::collections::HashMap;

/// SQLite's `OPFLAG_ISNOOP`, on a deletion that is there only for the pre-update hook.
const IS_NO_OP: i64 = 0x40;

/// One row of `EXPLAIN`.
pub struct ExplainedStep {
    pub opcode: Vec<u8>,
    pub operands: [i64; 3],
}

/// Whether the program of an `UPDATE` is one. Any instruction that is not listed here rules it out.
pub fn is_in_place(program: &[ExplainedStep]) -> bool {
    let record = program.iter().find(|it| it.opcode == b"MakeRecord");
    let Some(first_register) = record.map(|it| it.operands[0]) else { return false };
    // The stored columns that each register's value comes from.
    let mut sources: HashMap<i64, Vec<i64>> = HashMap::new();
    program.iter().all(|instruction| {
        let [p1, p2, p3] = instruction.operands;
        let sources_of = |register| sources.get(&register).into_iter().flatten().copied();
        match &instruction.opcode[..] {
            b"Init" | b"Goto" | b"Noop" | b"Explain" | b"Transaction" | b"TableLock"
            | b"OpenWrite" | b"Null" | b"SoftNull" | b"Integer" | b"Int64" | b"Real"
            | b"String8" | b"Blob" | b"Variable" | b"Rowid" | b"IdxRowid" | b"DeferredSeek"
            | b"FinishSeek" | b"Affinity" | b"RealAffinity" | b"MakeRecord" | b"Insert" => true,
            // Nothing branches once a column has been read.
            b"SeekRowid" | b"SeekGE" | b"IdxGT" | b"IsNull" => sources.is_empty(),
            b"Column" => {
                sources.insert(p3, vec![p2]);
                true
            }
            b"Add" | b"Subtract" => {
                sources.insert(p3, sources_of(p1).chain(sources_of(p2)).collect());
                true
            }
            // A column that is `NOT NULL` has never held a null, whatever was committed.
            b"HaltIfNull" => sources_of(p3).all(|column| column == p3 - first_register),
            b"Delete" => p2 & IS_NO_OP != 0,
            b"Halt" => p1 == 0,
            _ => false,
        }
    })
}

//! What a database says of the SQLite that computed its indexes.
//!
//! Every SQLite writes its version into the file's header at each commit, and none reads it. The
//! engine's commits put a stamp there instead, in the same write. So another SQLite's commit to the
//! stored file removes the stamp, and none of the engine's can hide that the indexes are still to be
//! checked. A database that leaves the volume needs [more](super::image).

/// Where the four bytes lie in the file.
pub const OFFSET: usize = 96;

const OUR_VERSION: u32 = match u32::from_str_radix(env!("SQLITE_VERSION_NUMBER"), 10) {
    Ok(version) => version,
    Err(_) => panic!("build.rs gives a number"),
};
const VERSION: u32 = (1 << 24) - 1;
const IS_OURS: u32 = 1 << 30;
const IS_CHECKED: u32 = 1 << 29;
/// Releases 0.5 and 0.6 replaced single entries, and so could give two rows one `UNIQUE` key.
const WAS_MENDED: u32 = 1 << 28;
const HAS_SHORT_FLOATS: u32 = 1 << 27;
const IS_REBUILT: u32 = 1 << 26;
const HAS_STAND_INS: u32 = 1 << 25;
/// From this version on, SQLite turns a real number into 17 digits of text, not 15.
const FIRST_WITH_LONG_FLOATS: u32 = 3_052_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct WriterStamp {
    /// Every index holds what this SQLite computes.
    pub is_checked: bool,
    /// An index may not hold what the program's own functions under built-in names compute.
    /// A connection that has such functions compares it again.
    pub is_rebuilt: bool,
    /// The reverse: a connection with the built-in functions compares it again.
    pub has_stand_ins: bool,
    /// It keeps the digits that it was written with, so that its views, keys and checks mean the same.
    pub has_short_floats: bool,
}

impl WriterStamp {
    /// That of a file which starts with these bytes. An empty one has nothing to check.
    pub fn of(file: &[u8]) -> Self {
        let field = file
            .get(OFFSET..)
            .and_then(<[u8]>::first_chunk)
            .map_or(0, |it| u32::from_be_bytes(*it));
        let has = |flag| field & flag != 0;
        if has(IS_OURS) {
            let is_checked = has(IS_CHECKED) && !has(WAS_MENDED) && field & VERSION == OUR_VERSION;
            return Self {
                is_checked,
                is_rebuilt: has(IS_REBUILT | WAS_MENDED),
                has_stand_ins: has(HAS_STAND_INS),
                has_short_floats: has(HAS_SHORT_FLOATS),
            };
        }
        let is_empty = file.first().is_none_or(|first| *first == 0);
        Self {
            is_checked: is_empty,
            is_rebuilt: false,
            has_stand_ins: false,
            has_short_floats: !is_empty && field < FIRST_WITH_LONG_FLOATS,
        }
    }

    pub fn needs_a_review(self) -> bool {
        !self.is_checked || self.is_rebuilt || self.has_stand_ins
    }

    pub fn to_bytes(self) -> [u8; 4] {
        let flags = [
            (self.is_checked, IS_CHECKED),
            (self.is_rebuilt, IS_REBUILT),
            (self.has_stand_ins, HAS_STAND_INS),
            (self.has_short_floats, HAS_SHORT_FLOATS),
        ];
        let set = flags.iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag);
        set.fold(IS_OURS | OUR_VERSION, |all, flag| all | flag).to_be_bytes()
    }
}

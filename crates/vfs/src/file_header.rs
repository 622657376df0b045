//! What a commit amends in SQLite's own file header. The offsets are those of SQLite's file format.

const PAGE_SIZE: usize = 16;
const CHANGE_COUNTERS: [usize; 2] = [24, 92];
const PAGE_COUNT: usize = 28;
const FIRST_FREE_PAGE: usize = 32;
const FREE_PAGE_COUNT: usize = 36;
/// It is zero unless the database has `auto_vacuum`.
const LARGEST_ROOT: usize = 52;
pub const LENGTH: usize = 100;
pub const MAX_PAGE_SIZE: usize = 1 << 16;

/// The entry of a free page, in the map that `auto_vacuum` keeps in the second page.
const FREE_PAGE_ENTRY: [u8; 5] = [2, 0, 0, 0, 0];

fn number(header: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(*header[at..].first_chunk().expect("the header is whole"))
}

fn set_number(header: &mut [u8], at: usize, value: u32) {
    header[at..at + 4].copy_from_slice(&value.to_be_bytes());
}

/// A backup from a database in WAL mode brings that mode along, and SQLite could not open it here.
pub fn leave_wal_mode(header: &mut [u8]) {
    if header[18..20] == [2, 2] {
        header[18..20].fill(1);
        // A new change counter makes this connection drop its cached copy of the header.
        let counter = number(header, CHANGE_COUNTERS[0]).wrapping_add(1);
        CHANGE_COUNTERS.into_iter().for_each(|at| set_number(header, at, counter));
    }
}

/// If the database has one page, amends its header for a free page, and returns what is to
/// follow the first, with its offset.
///
/// SQLite asks the file for any page but the first, so it could back up that one unconfirmed.
/// It compares these fields with its cached copy when it next takes a lock.
pub fn add_free_page(header: &mut [u8]) -> Option<(u64, Vec<u8>)> {
    let page_size = match u16::from_be_bytes([header[PAGE_SIZE], header[PAGE_SIZE + 1]]) {
        1 => MAX_PAGE_SIZE,
        size => usize::from(size),
    };
    if number(header, PAGE_COUNT) != 1 {
        return None;
    }
    // A page of zeros is a list of free pages that holds only itself.
    let mut pages = vec![0; page_size];
    if number(header, LARGEST_ROOT) != 0 {
        pages.resize(2 * page_size, 0);
        pages[..FREE_PAGE_ENTRY.len()].copy_from_slice(&FREE_PAGE_ENTRY);
    }
    let last = 1 + (pages.len() / page_size) as u32;
    for (at, value) in [(PAGE_COUNT, last), (FIRST_FREE_PAGE, last), (FREE_PAGE_COUNT, 1)] {
        set_number(header, at, value);
    }
    Some((page_size as u64, pages))
}

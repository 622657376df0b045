//! The arithmetic of spreading groups of volumes over cells.

use std::cmp::Reverse;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct CellLoad {
    pub live: u64,
    /// How many more it may get.
    pub room: u64,
}

/// How many live volumes each cell should have: as even as their room allows, with the fewest moves.
pub(super) fn even_shares(cells: &[CellLoad]) -> Vec<u64> {
    let (mut shares, mut left) =
        (vec![0; cells.len()], cells.iter().map(|it| it.live).sum::<u64>());
    let capacity = |at: usize| cells[at].live + cells[at].room;
    let mut open = Vec::from_iter(0..cells.len());
    open.sort_by_key(|&at| Reverse(capacity(at)));
    while let count = open.len() as u64
        && let Some(full) = open.pop_if(|at| capacity(*at) <= left / count)
    {
        shares[full] = capacity(full);
        left -= shares[full];
    }
    open.sort_by_key(|&at| Reverse(cells[at].live));
    let count = open.len() as u64;
    for (rank, at) in (0..).zip(open) {
        shares[at] = left / count + u64::from(rank < left % count);
    }
    shares
}

/// Gives a group of `size` to the emptiest of `cells` that has room for it, and returns which.
pub(super) fn place(cells: &mut [CellLoad], size: u64) -> Option<usize> {
    let with_room = cells.iter_mut().enumerate().filter(|(_, cell)| cell.room >= size);
    let (at, cell) = with_room.min_by_key(|(_, cell)| cell.live)?;
    (cell.live, cell.room) = (cell.live + size, cell.room - size);
    Some(at)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loads<const N: usize>(cells: [(u64, u64); N]) -> [CellLoad; N] {
        cells.map(|(live, room)| CellLoad { live, room })
    }

    #[test]
    fn shares_are_even_within_each_cells_room_and_the_fullest_keep_the_remainder() {
        assert_eq!(even_shares(&loads([(4, 99), (0, 99), (4, 99)])), [3, 2, 3]);
        assert_eq!(even_shares(&loads([(2, 99), (3, 99), (3, 99)])), [2, 3, 3]);
        assert_eq!(even_shares(&loads([(0, 2), (21, 0), (0, 99)])), [2, 10, 9]);
        assert_eq!(even_shares(&loads([(9, 0), (1, 0)])), [9, 1]);
    }

    #[test]
    fn a_group_goes_whole_to_the_emptiest_cell_that_it_fits() {
        let mut cells = loads([(5, 10), (0, 3)]);
        let placed = [4, 3, 1, 6].map(|size| place(&mut cells, size));
        assert_eq!(placed, [Some(0), Some(1), Some(0), None]);
    }
}

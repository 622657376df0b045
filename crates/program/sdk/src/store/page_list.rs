//! A table's pages, in a list that is copied in constant time.
//!
//! The pages lie in *shelves*. A write to a list that has been copied first copies the row of shelves, and
//! the one shelf that it changes.

use super::page::StorePage;
use std::ops::Index;
use std::sync::Arc;

const MOST_PAGES_A_SHELF: usize = if cfg!(test) { 8 } else { 128 };

#[derive(Clone, Default)]
pub(super) struct PageList {
    /// None of them is empty.
    shelves: Option<Arc<Vec<PageShelf>>>,
}

#[derive(Clone)]
struct PageShelf {
    /// The place of its first page in the list.
    start: usize,
    pages: Arc<Vec<StorePage>>,
}

impl PageList {
    fn shelves(&self) -> &[PageShelf] {
        self.shelves.as_deref().map_or(&[], Vec::as_slice)
    }

    pub fn len(&self) -> usize {
        self.shelves().last().map_or(0, |shelf| shelf.start + shelf.pages.len())
    }

    /// The shelf that has place `at`, or the last, and the place within it.
    fn locate(&self, at: usize) -> (usize, usize) {
        let shelves = self.shelves();
        let shelf = shelves.partition_point(|shelf| shelf.start <= at).saturating_sub(1);
        (shelf, at - shelves.get(shelf).map_or(0, |shelf| shelf.start))
    }

    pub fn get(&self, at: usize) -> Option<&StorePage> {
        let (shelf, at) = self.locate(at);
        self.shelves().get(shelf)?.pages.get(at)
    }

    pub fn iter_from(&self, at: usize) -> impl Iterator<Item = &StorePage> + Clone {
        let (shelf, at) = self.locate(at);
        self.shelves()[shelf..].iter().flat_map(|shelf| shelf.pages.iter()).skip(at)
    }

    /// The place of the last page for which `holds`, which it must for all before that. Otherwise 0.
    pub fn last_where(&self, holds: impl Fn(&StorePage) -> bool) -> usize {
        let Some((_, later)) = self.shelves().split_first() else { return 0 };
        let shelf = &self.shelves()[later.partition_point(|shelf| holds(&shelf.pages[0]))];
        shelf.start + shelf.pages[1..].partition_point(holds)
    }

    pub fn get_mut(&mut self, at: usize) -> &mut StorePage {
        let (shelf, at) = self.locate(at);
        let shelves = Arc::make_mut(self.shelves.get_or_insert_default());
        &mut Arc::make_mut(&mut shelves[shelf].pages)[at]
    }

    pub fn insert(&mut self, at: usize, page: StorePage) {
        let (shelf, at) = self.locate(at);
        let Some(shelves) = self.shelves.as_mut().map(Arc::make_mut) else {
            self.shelves =
                Some(Arc::new(vec![PageShelf { start: 0, pages: Arc::new(vec![page]) }]));
            return;
        };
        shelves[shelf + 1..].iter_mut().for_each(|later| later.start += 1);
        let PageShelf { start, pages } = &mut shelves[shelf];
        let pages = Arc::make_mut(pages);
        pages.insert(at, page);
        if pages.len() > MOST_PAGES_A_SHELF {
            let upper = Arc::new(pages.split_off(pages.len() / 2));
            pages.shrink_to_fit();
            let upper = PageShelf { start: *start + pages.len(), pages: upper };
            shelves.insert(shelf + 1, upper);
        }
    }

    pub fn remove(&mut self, at: usize) {
        let (shelf, at) = self.locate(at);
        let shelves = Arc::make_mut(self.shelves.get_or_insert_default());
        shelves[shelf + 1..].iter_mut().for_each(|later| later.start -= 1);
        let pages = Arc::make_mut(&mut shelves[shelf].pages);
        pages.remove(at);
        if pages.is_empty() {
            shelves.remove(shelf);
        } else if pages.len() < pages.capacity() / 4 {
            pages.shrink_to_fit();
        }
        self.shelves.take_if(|shelves| shelves.is_empty());
    }

    /// Each shelf is freed as its pages are taken.
    pub fn into_pages(self) -> impl Iterator<Item = StorePage> {
        let shelves = self.shelves.into_iter().flat_map(Arc::unwrap_or_clone);
        shelves.flat_map(|shelf| Arc::unwrap_or_clone(shelf.pages))
    }
}

impl Index<usize> for PageList {
    type Output = StorePage;

    fn index(&self, at: usize) -> &StorePage {
        self.get(at).expect("the list has that page")
    }
}

//! SQLite's values: owned, borrowed, and many in one buffer.

/// A value that owns its bytes.
#[derive(Debug, Clone, PartialEq)]
#[expect(missing_docs, reason = "these are SQLite's five types")]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
}

/// A borrowed value. SQLite does not check that text is UTF-8.
#[derive(Debug, Clone, Copy, PartialEq)]
#[expect(missing_docs, reason = "these are SQLite's five types")]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl<'a> From<&'a Value> for ValueRef<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(integer) => Self::Integer(*integer),
            Value::Real(real) => Self::Real(*real),
            Value::Text(text) => Self::Text(text.as_bytes()),
            Value::Blob(bytes) => Self::Blob(bytes),
        }
    }
}

/// Rows of values, copied into one buffer: a query's result, or the parameters of many runs.
///
/// A zero byte follows each text and blob that this gives, so C can take a text as a string.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Values {
    cells: Vec<PackedValue>,
    bytes: Vec<u8>,
    /// Where each row ends in `cells`.
    ends: Vec<usize>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum PackedValue {
    Null,
    Integer(i64),
    Real(f64),
    Text(usize, usize),
    Blob(usize, usize),
}

impl Values {
    /// Adds a value to the row that [`Self::end_row`] will end.
    pub fn push(&mut self, value: ValueRef<'_>) {
        let mut keep = |bytes: &[u8], cell: fn(usize, usize) -> PackedValue| {
            let start = self.bytes.len();
            self.bytes.reserve(bytes.len() + 1);
            self.bytes.extend_from_slice(bytes);
            self.bytes.push(0);
            cell(start, start + bytes.len())
        };
        self.cells.push(match value {
            ValueRef::Null => PackedValue::Null,
            ValueRef::Integer(integer) => PackedValue::Integer(integer),
            ValueRef::Real(real) => PackedValue::Real(real),
            ValueRef::Text(bytes) => keep(bytes, PackedValue::Text),
            ValueRef::Blob(bytes) => keep(bytes, PackedValue::Blob),
        });
    }

    /// Makes a row of the values that were pushed since the last one, even of none.
    pub fn end_row(&mut self) {
        self.ends.push(self.cells.len());
    }

    /// Adds all the rows of `later`.
    pub(crate) fn append(&mut self, later: Self) {
        if self.is_empty() {
            *self = later;
            return;
        }
        for row in 0..later.len() {
            later.row(row).for_each(|value| self.push(value));
            self.end_row();
        }
    }

    /// Keeps only the first `rows` rows.
    pub(crate) fn truncate(&mut self, rows: usize) {
        self.ends.truncate(rows);
        for cell in self.cells.drain(self.ends.last().copied().unwrap_or(0)..) {
            if let PackedValue::Text(start, _) | PackedValue::Blob(start, _) = cell {
                self.bytes.truncate(start);
            }
        }
    }

    /// How many rows there are.
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    /// Whether there is no row.
    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    /// The memory that the values take.
    pub fn size(&self) -> usize {
        self.bytes.len() + size_of_val(&self.cells[..]) + size_of_val(&self.ends[..])
    }

    /// One value, if there is such a row and column.
    pub fn get(&self, row: usize, column: usize) -> Option<ValueRef<'_>> {
        (row < self.len()).then(|| self.cells_of(row).get(column).map(|it| self.value(it)))?
    }

    /// The values of a row.
    ///
    /// # Panics
    /// If there is no such row.
    pub fn row(&self, row: usize) -> impl ExactSizeIterator<Item = ValueRef<'_>> {
        self.cells_of(row).iter().map(|cell| self.value(cell))
    }

    fn cells_of(&self, row: usize) -> &[PackedValue] {
        &self.cells[row.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[row]]
    }

    fn value(&self, cell: &PackedValue) -> ValueRef<'_> {
        match *cell {
            PackedValue::Null => ValueRef::Null,
            PackedValue::Integer(integer) => ValueRef::Integer(integer),
            PackedValue::Real(real) => ValueRef::Real(real),
            PackedValue::Text(start, end) => ValueRef::Text(&self.bytes[start..end]),
            PackedValue::Blob(start, end) => ValueRef::Blob(&self.bytes[start..end]),
        }
    }
}

/// A column of a result.
#[derive(Debug, Clone, PartialEq)]
#[non_exhaustive]
pub struct Column {
    /// As `AS` or SQLite gives it.
    pub name: String,
    /// The type in the table's definition, unless the column is an expression.
    pub declared_type: Option<String>,
}

/// All that a statement has given.
#[derive(Debug, Clone, Default, PartialEq)]
#[non_exhaustive]
pub struct Output {
    /// Empty if the statement can give no rows.
    pub columns: std::sync::Arc<[Column]>,
    /// Its rows.
    pub values: Values,
    /// How many rows an `INSERT`, `UPDATE` or `DELETE` has changed, over all of its runs. Else 0.
    pub changes: u64,
    /// The connection's last inserted rowid, after the statement.
    pub last_insert_rowid: i64,
    /// How many digits its database gives a real number's text. See [`crate::real_to_text`].
    pub float_digits: i32,
}

/// Where a blob is.
#[derive(Debug, Clone, Copy)]
#[expect(missing_docs, reason = "these are SQL's own words")]
pub struct BlobPlace<'a> {
    /// Such as `main`.
    pub schema: &'a str,
    pub table: &'a str,
    pub column: &'a str,
    pub rowid: i64,
}

/// SQLite's counters for one connection.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct ChangeCounts {
    pub changes: u64,
    pub total_changes: u64,
    pub last_insert_rowid: i64,
}

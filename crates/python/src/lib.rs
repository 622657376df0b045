use tallyguard as _; #[pyo3::pymodule] mod _native {}

//! The files that people type or carry, each by itself: the config, documents, keys and images.

pub mod config;
pub mod document;
pub mod file_lock;
pub mod image;
pub(crate) mod key_memory;
pub mod keys;
pub(crate) mod many_files;
pub(crate) mod measuring;
pub(crate) mod spelling;
pub mod toml_text;
pub mod volume_list;

//! Errors planted in what clients get, each of which must be caught.

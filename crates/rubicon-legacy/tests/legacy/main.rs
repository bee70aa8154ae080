//! Reads bytes that earlier releases wrote. These inputs are frozen, like the formats.

mod blocks;
mod corpus;
mod releases;

//! An escrow chain. A payer locks an amount for a payee, and later releases it, or reclaims it after
//! a deadline. `docs/internals/applications.md` explains the code.

mod application;
mod client;
mod executor;
mod message;
mod upgrade;

pub use application::EscrowApplication;
pub use client::{sign_action, wait_for_balance};
pub use executor::{Account, Escrow, EscrowExecutor, MAX_ESCROWS, Outcome};
pub use message::{Action, Content, SignedMessage};

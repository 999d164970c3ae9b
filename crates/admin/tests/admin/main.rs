//! The admin API and the dashboard, over real sockets, with scripted nodes behind them.

mod api;
mod browser;
mod dashboard;
mod scripted;

//! One suite for both stores, and then what only etcd can get wrong. It needs `etcd` and `etcdctl`.

mod embedded;
mod etcd;
mod etcd_faults;
mod node;
mod relay;
mod suite;

use decant_directory::Backend;

/// A store that a test can break.
trait Fixture: Sized {
    async fn start() -> Self;
    fn backend(&self) -> Backend;
    /// As a crash does.
    async fn stop(&mut self);
    async fn restart(&mut self);
    /// Stops it, and starts it with nothing.
    async fn lose(&mut self);
    async fn back_up(&mut self);
    /// Stops it, and starts it from the backup under its old identity, the harder case to notice.
    async fn restore(&mut self);
}

macro_rules! on_both_stores {
    ($($case:ident),* $(,)?) => {
        mod on_etcd {
            $(#[tokio::test] async fn $case() { crate::suite::$case::<crate::etcd::Etcd>().await })*
        }
        mod on_embedded {
            $(#[tokio::test] async fn $case() { crate::suite::$case::<crate::embedded::Embedded>().await })*
        }
    };
}

on_both_stores![
    transactions_compare_by_value_and_by_absence,
    racing_swaps_have_one_winner_and_every_watch_sees_each_whole,
    a_node_without_a_watch_takes_updates_in_order_and_can_watch_again,
    an_outage_is_reported_and_loses_nothing,
    a_restored_backup_lets_no_stale_claim_win,
    a_restarted_node_notices_a_lost_directory,
    a_memory_whose_save_failed_is_saved_later_in_the_outage,
    recovery_brings_back_the_newest_of_every_key,
    a_node_without_a_watch_reads_a_recovered_directory_afresh,
    a_directory_that_the_nodes_have_outlived_is_not_recovered,
    recovery_brings_back_megabytes_of_large_values,
];

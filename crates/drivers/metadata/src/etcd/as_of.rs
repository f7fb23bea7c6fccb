//! Reading etcd as it was at one revision, so that many pages make one true copy.

use etcd_client::TxnOp;
use ledger::Revision;

use super::client::Backend;
use super::endpoints::Size;
use super::{Client, wire};
use crate::Error;
use crate::kv::{Op, Outcome, Store, Txn};

/// A store that answers only pages, and only until etcd has compacted its revision.
pub(crate) struct AsOf<'a> {
    pub client: &'a Client,
    pub revision: Revision,
}

impl Store for AsOf<'_> {
    async fn transact(&self, txn: Txn) -> Result<Outcome, Error> {
        let (Backend::Etcd(endpoints), [Op::Page { prefix, from, limit }]) =
            (&self.client.shared.backend, &txn.then[..])
        else {
            unreachable!("only etcd keeps a history, and only pages are read from it")
        };
        let options = wire::page_options(prefix, *limit).with_revision(self.revision.0 as i64);
        let page = etcd_client::Txn::new().and_then([TxnOp::get(from.max(prefix).as_str(), Some(options))]);
        let response = endpoints.send(Size::Bulky, page).await?;
        Ok(wire::outcome(true, response.op_responses(), &response))
    }
}

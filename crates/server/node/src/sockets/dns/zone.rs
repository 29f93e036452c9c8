//! The reply to one DNS message. It is authoritative for one zone, and resolves nothing else.

use std::net::IpAddr;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use hickory_proto::op::{
    Edns, Header, Message, MessageType, Metadata, OpCode, Query, ResponseCode,
};
use hickory_proto::rr::rdata::{NS, SOA};
use hickory_proto::rr::{DNSClass, Name, RData, Record, RecordType};
use hickory_proto::serialize::binary::BinDecodable;
use rookery_control::{NAME_LIFETIME, Names};

/// Of every record, and of the word that there is none.
const TTL_SECONDS: u32 = NAME_LIFETIME.as_secs() as u32;
/// Each leads to some live node, as any unknown label does.
const SERVER_LABELS: [&str; 3] = ["ns1", "ns2", "ns3"];
/// Refresh, retry and expiry. They are for secondaries, of which there are none.
const SOA_SECONDS: (i32, i32, i32) = (3600, 600, 604_800);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Transport {
    Udp,
    Tcp,
}

pub struct Zone {
    pub names: Arc<Names>,
    origin: Name,
    servers: Vec<Name>,
    soa: Record,
}

impl Zone {
    pub fn new(origin: &str, names: Arc<Names>) -> Result<Zone> {
        let name = |prefix: &str| {
            Name::from_ascii(format!("{prefix}{origin}."))
                .map_err(|error| anyhow!("{origin} cannot be a DNS zone: {error}"))
        };
        let servers = SERVER_LABELS.iter().map(|label| name(&format!("{label}.")));
        let servers = servers.collect::<Result<Vec<_>>>()?;
        let (primary, (refresh, retry, expiry)) = (servers[0].clone(), SOA_SECONDS);
        let soa = SOA::new(primary, name("hostmaster.")?, 1, refresh, retry, expiry, TTL_SECONDS);
        let soa = Record::from_rdata(name("")?, TTL_SECONDS, RData::SOA(soa));
        Ok(Zone { names, origin: name("")?, servers, soa })
    }

    /// `None` for what is not a query: two servers must not keep each other talking.
    pub async fn answer(&self, bytes: &[u8], transport: Transport) -> Option<Vec<u8>> {
        let Header { metadata, counts } = Header::from_bytes(bytes).ok()?;
        if metadata.message_type != MessageType::Query {
            return None;
        }
        let mut reply = Message::response(metadata.id, metadata.op_code);
        reply.metadata = Metadata::response_from_request(&metadata);
        // The parser makes room for as many records as the header claims.
        let is_plausible = counts.queries == 1
            && counts.answers == 0
            && counts.authorities <= 1
            && counts.additionals <= 2;
        let request = is_plausible.then(|| Message::from_vec(bytes).ok()).flatten();
        if let Some(request) = &request {
            reply.queries.clone_from(&request.queries);
            reply.edns = request.edns.as_ref().map(|theirs| {
                let mut ours = Edns::new();
                ours.set_max_payload(super::QUERY_BYTES_MAX as u16);
                ours.set_dnssec_ok(theirs.flags().dnssec_ok);
                ours
            });
        }
        reply.metadata.response_code = match &request {
            _ if metadata.op_code != OpCode::Query => ResponseCode::NotImp,
            None => ResponseCode::FormErr,
            Some(request) if request.version() > 0 => ResponseCode::BADVERS,
            Some(request) => self.look_up(request.queries.first()?, &mut reply).await,
        };
        let encoded = reply.to_vec().ok()?;
        let fits = request.is_none_or(|request| encoded.len() <= request.max_payload().into());
        if fits || transport == Transport::Tcp {
            Some(encoded)
        } else {
            reply.truncate().to_vec().ok()
        }
    }

    async fn look_up(&self, query: &Query, reply: &mut Message) -> ResponseCode {
        let (name, kind) = (query.name(), query.query_type());
        let is_transfer = matches!(kind, RecordType::AXFR | RecordType::IXFR);
        if !self.origin.zone_of(name) || query.query_class() != DNSClass::IN || is_transfer {
            return ResponseCode::Refused;
        } else if !self.names.can_answer() {
            return ResponseCode::ServFail;
        }
        let depth = name.iter().len() - self.origin.iter().len();
        let mut ttl_seconds = TTL_SECONDS;
        let data = match (depth, kind) {
            (0, RecordType::SOA) => vec![self.soa.data.clone()],
            (0, RecordType::NS) => {
                self.servers.iter().map(|it| RData::NS(NS(it.clone()))).collect()
            }
            (0 | 1, RecordType::A | RecordType::AAAA | RecordType::ANY) => {
                let label = name.iter().take(depth).next().unwrap_or_default();
                let data = |address| match address {
                    IpAddr::V4(address) => RData::A(address.into()),
                    IpAddr::V6(address) => RData::AAAA(address.into()),
                };
                let is_wanted = |it| kind == RecordType::ANY || kind == data(it).record_type();
                let Some(answer) = self.names.resolve(label, is_wanted).await else {
                    return ResponseCode::ServFail;
                };
                ttl_seconds = answer.lifetime.as_secs() as u32;
                Vec::from_iter(is_wanted(answer.address).then(|| data(answer.address)))
            }
            _ => Vec::new(),
        };
        reply.metadata.authoritative = true;
        if data.is_empty() {
            reply.add_authority(self.soa.clone());
        }
        // The name is given back in the case in which it was asked, which some resolvers check.
        let record = |data| Record::from_rdata(name.clone(), ttl_seconds, data);
        reply.add_answers(data.into_iter().map(record));
        if depth > 1 { ResponseCode::NXDomain } else { ResponseCode::NoError }
    }
}

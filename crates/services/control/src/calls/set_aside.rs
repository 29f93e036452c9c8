//! The calls about replicas that were set aside, on any node.

use bytesize::ByteSize;
use rookery_backup::SetAsidePart;
use rookery_cluster::SetAsideFile;
use rookery_layout::{Quota, TenantId};
use rookery_runtime::NodeInfo;
use serde::{Deserialize, Serialize};

use super::{CHANGE_PATIENCE, REPORT_PATIENCE};
use crate::api::{
    Consent, CreateDatabase, RestoreSetAside, RestoredSetAside, SetAside, SetAsideReplica,
};
use crate::cells::CellRequest;
use crate::directory::Restore;
use crate::node::agent;
use crate::record::BackupJob;
use crate::{Control, Error, Result, Scope};

/// The least that a database is given whose own record is gone.
const QUOTA_DEFAULT: Quota = Quota { size_bytes: 100_000_000, tps: 10 };

#[derive(Default, Serialize, Deserialize)]
pub struct SetAsideFiles {
    files: Vec<Held>,
    not_heard: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct Held {
    node: NodeInfo,
    file: SetAsideFile,
    /// The name and quota of its database, if the node's cell lists that.
    database: Option<(String, Quota)>,
}

impl Held {
    fn id(&self) -> String {
        format!("{}/{}", self.node.name, self.file.name)
    }

    fn describe(&self) -> SetAsideReplica {
        let summary = self.file.summary.as_ref().ok();
        SetAsideReplica {
            id: self.id(),
            bytes: self.file.bytes,
            database: self.database.as_ref().map(|(name, _)| name.clone()),
            database_id: summary
                .filter(|it| !it.partition.is_directory())
                .map(|it| TenantId(it.partitions[0].0).to_string()),
            partition: summary.map(|it| it.partition.0),
            partitions: summary.map(|it| it.partitions.len()),
            flaw: self.file.summary.as_ref().err().cloned(),
        }
    }
}

impl SetAsideFiles {
    fn find(&self, id: &str) -> Result<&Held> {
        self.files.iter().find(|it| it.id() == id).ok_or_else(|| {
            let silence = self.silence();
            Error::NotFound(format!(
                "no replica {id:?} is set aside; see `rookery fleet set-aside list`{silence}"
            ))
        })
    }

    fn silence(&self) -> String {
        match self.not_heard.is_empty() {
            true => String::new(),
            false => format!(". No answer came from {}", self.not_heard.join(", ")),
        }
    }

    /// A file for each partition of the layout that `chosen` has, in its order.
    fn parts<'a>(&'a self, chosen: &'a Held) -> Result<Vec<&'a Held>> {
        let id = chosen.id();
        let own = chosen.file.summary.as_ref();
        let own = own.map_err(|flaw| Error::Refused(format!("cannot read {id}: {flaw}")))?;
        if own.partition.is_directory() {
            return Err(Error::Refused(format!(
                "{id} is a replica of the directory, and no database"
            )));
        } else if !own.partitions.contains(&own.partition) {
            return Err(Error::Refused(format!(
                "{id} holds no rows, since its database had left that partition"
            )));
        }
        let alike = self.files.iter().filter_map(|it| Some((it, it.file.summary.as_ref().ok()?)));
        let alike = alike.filter(|(_, it)| {
            (it.tenant, it.version, &it.partitions) == (own.tenant, own.version, &own.partitions)
        });
        let part = |&partition| {
            let latest =
                alike.clone().filter(|it| it.1.partition == partition).max_by_key(|it| it.1.last);
            let part =
                if partition == own.partition { Some(chosen) } else { latest.map(|it| it.0) };
            part.ok_or_else(|| {
                let (count, silence) = (own.partitions.len(), self.silence());
                Error::Refused(format!(
                    "{id} is one of {count} partitions, and no replica of partition {} is set aside{silence}",
                    partition.0
                ))
            })
        };
        own.partitions.iter().map(part).collect()
    }
}

impl Control {
    pub async fn list_set_aside(&self) -> Result<SetAside> {
        let SetAsideFiles { files, not_heard } = self.set_aside_everywhere().await?;
        Ok(SetAside { replicas: files.iter().map(Held::describe).collect(), not_heard })
    }

    pub async fn remove_set_aside(&self, id: &str) -> Result<SetAsideReplica> {
        let all = self.set_aside_everywhere().await?;
        let held = all.find(id)?;
        self.cluster.network().introduce(&held.node);
        let request = agent::Request::RemoveSetAside(held.file.name.clone());
        agent::ask::<()>(&self.cluster, &held.node, &request, CHANGE_PATIENCE).await?;
        Ok(held.describe())
    }

    /// Returns once the database is recorded. It is then filled whatever crashes, and served when full.
    pub async fn restore_set_aside(
        &self,
        order: RestoreSetAside,
        consent: Consent,
        request_key: Option<&[u8]>,
    ) -> Result<RestoredSetAside> {
        let RestoreSetAside { name, from, size_bytes, tps, customer } = order;
        let all = self.set_aside_everywhere().await?;
        let parts = all.parts(all.find(&from)?)?;
        let may_be_torn = parts.len() > 1;
        if may_be_torn && !consent.accept_loss {
            return Err(Error::unconsented(&format!(
                "{name} is not restored, since the files {} may be from different moments, and it \
                 may then show part of a transaction",
                Vec::from_iter(parts.iter().map(|it| it.id())).join(", ")
            )));
        }
        let stored_bytes: u64 = parts.iter().map(|it| it.file.bytes).sum();
        if size_bytes.is_some_and(|size_bytes| size_bytes < stored_bytes) {
            let stored = ByteSize(stored_bytes).display().si();
            return Err(Error::Invalid(format!("the files hold {stored}; give a larger size")));
        }
        let quota = parts[0].database.as_ref().map_or(QUOTA_DEFAULT, |(_, quota)| *quota);
        let size_bytes = size_bytes.unwrap_or(quota.size_bytes.max(2 * stored_bytes));
        let order = CreateDatabase { name, customer, size_bytes, tps: tps.unwrap_or(quota.tps) };
        let part = |it: &&Held| SetAsidePart { node: it.node.clone(), file: it.file.name.clone() };
        let backup_job = Box::new(BackupJob::RestoreSetAside(parts.iter().map(part).collect()));
        let restore =
            Restore { backup_job, granted_tps: quota.tps, stored_bytes, partitions: parts.len() };
        let created = self.create(&Scope::Operator, order, request_key, Some(restore)).await?;
        Ok(RestoredSetAside { created, may_be_torn })
    }

    async fn set_aside_everywhere(&self) -> Result<SetAsideFiles> {
        self.mirror.catch_up(super::CHANGE_PATIENCE).await?;
        let (cells, mut all) = (self.agent.cells(), SetAsideFiles::default());
        for (cell, theirs) in
            self.agent.ask_cells(cells, &CellRequest::SetAside, 2 * REPORT_PATIENCE).await
        {
            let not_heard = vec![format!("cell {cell}")];
            let theirs = theirs.unwrap_or(SetAsideFiles { files: Vec::new(), not_heard });
            all.files.extend(theirs.files);
            all.not_heard.extend(theirs.not_heard);
        }
        Ok(all)
    }

    pub(crate) async fn set_aside_here(&self) -> SetAsideFiles {
        let (mut silent, mut files) = (self.agent.unforgotten(), Vec::new());
        let answers = self
            .agent
            .ask_all::<Vec<SetAsideFile>>(&agent::Request::SetAside, REPORT_PATIENCE)
            .await;
        let tenants = self.mirror.tenants();
        for (node, theirs) in answers.into_iter().filter_map(|(node, it)| Some((node, it.ok()?))) {
            silent.retain(|member| member.name != node.name);
            for file in theirs {
                let home = file.summary.as_ref().ok().map(|it| it.partitions[0]);
                let tenant = tenants.iter().find(|it| Some(it.home().id) == home);
                let database = tenant.map(|it| (it.given_name().to_owned(), it.quota));
                files.push(Held { node: node.clone(), file, database });
            }
        }
        SetAsideFiles {
            files,
            not_heard: silent.iter().map(|it| format!("node {}", it.name)).collect(),
        }
    }
}

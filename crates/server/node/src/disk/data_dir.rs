//! A node's directory, and the identity that goes with it.
//!
//! ```text
//! lock              held while a node runs here
//! format            the oldest format that a build must read to run here, as a number
//! identity          who this is, and under which secret it began
//! cluster           the id of the cluster that it belongs to, whatever its identity (`cluster_identity`)
//! inodes            where the file system had the identity, the log and the store
//! log/, store/      what it has promised, and its rows
//! peers             its own address, and those at which it has met other nodes
//! disk-lessons      what it has learned of how much its disk can take
//! reserve           empty room, which is given up if there is none to start in
//! secrets           fingerprints of the cluster's latest secrets
//! certificate.pem   for clients, unless the operator gave one
//! audit/            the calls that its API took
//! halted            present while the node cannot run on its files, and asks whether it may give them up
//! damaged           present once it may
//! set-aside-N/      an earlier identity's files, kept for the operator
//! ```
//!
//! I1. An identity is written only after its log and store are durable, and is never changed.
//! I2. An identity whose log or store is not whole is never used again: it may have made promises
//!     that it no longer remembers. The node starts over under a new one, once its peers allow that.
//! I3. Nothing is deleted unless all peers have verified their copies of it, and the room is needed, or it has
//!     been rebuilt and may hold purged rows (FORMER-1 to 3). A directory that is refused is not changed.
//! I4. Files that are not where `inodes` says are copies, and may be old. They count as such, through
//!     any number of restarts, until the node has caught up on them.
//! I5. Earlier builds are shut out before anything is written that they would misread, but not from a
//!     disk with a move that only they can finish.
//! I6. A disk from before `Format::BASE` is not touched until the operator says that all nodes are stopped.
//!     Otherwise an upgrade node by node would take each from its fleet, with no way back.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use ring::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use rookery_auth::Fingerprint;
use rookery_cluster::{DiskOrigin, is_partition};
use rookery_control::FormerFiles;
use rookery_layout::{Layout, PartitionId};
use rookery_runtime::NodeId;
use rookery_runtime::format::{self, Format, FormatError, Formats};
use rookery_storage::{Error, Storage, StorageOptions};
use rookery_transaction::is_half_moved;
use serde::{Deserialize, Serialize};

use crate::machine::stored_bytes;
use crate::network::Addresses;

/// The one whose newest format is [`Format::BASE`].
const LAST_RELEASE: &str = "0.2.0";
pub const CLUSTER: &str = "cluster";
const FORMAT: &str = "format";
const IDENTITY: &str = "identity";
const INODES: &str = "inodes";
const HALTED: &str = "halted";
const DAMAGED: &str = "damaged";
/// It ends the file `damaged`, for [`Fate::Erased`].
const ERASURE: &str =
    "\nIts peers had verified their copies and room was short, so its files go.\n";
const SECRETS: &str = "secrets";
const PEERS: &str = "peers";
const SET_ASIDE: &str = "set-aside-";
const WITH_ROWS: [&str; 2] = ["log", "store"];
/// The identity is first, so that a crash while they are being set aside leaves none.
const PARTS: [&str; 4] = [IDENTITY, "log", "store", DAMAGED];

#[derive(Serialize, Deserialize)]
struct Identity {
    node: NodeId,
    cluster: Fingerprint,
    salt: [u8; 16],
}

impl Identity {
    /// `None` if it is damaged.
    fn decode(bytes: &[u8]) -> Result<Option<Identity>> {
        let (body, checksum) = bytes.split_at(bytes.len().saturating_sub(SHA256_OUTPUT_LEN));
        match format::decode(bytes) {
            Err(newer @ FormatError::Newer(_)) => bail!(newer),
            decoded => Ok(decoded.ok().filter(|_| digest(&SHA256, body).as_ref() == checksum)),
        }
    }
}

pub struct DataDir {
    path: PathBuf,
    /// Shared with the links, which state them too.
    pub formats: Arc<Mutex<Formats>>,
    _lock: File,
}

pub struct Opened {
    pub node: NodeId,
    pub origin: DiskOrigin,
    pub storage: Storage,
}

/// The node cannot run on its files, and they may hold what no other has.
pub struct Halted {
    pub damage: String,
    /// `None` if the identity is what is damaged.
    pub node: Option<NodeId>,
}

/// What becomes of a log and a store that are given up.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Kept,
    Erased,
}

impl DataDir {
    pub fn lock(path: &Path) -> Result<DataDir> {
        let lock = fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path)
            .and_then(|()| File::create(path.join("lock")))
            .with_context(|| format!("cannot use the data directory {}", path.display()))?;
        match lock.try_lock() {
            Ok(()) => {
                let directory =
                    DataDir { path: path.canonicalize()?, formats: Arc::default(), _lock: lock };
                directory
                    .check_format()
                    .with_context(|| format!("cannot use the data directory {}", path.display()))?;
                Ok(directory)
            }
            Err(TryLockError::WouldBlock) => {
                bail!("the data directory {} is in use by another node", path.display())
            }
            Err(error) => bail!("cannot lock the data directory {}: {error}", path.display()),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// One that has lost the file learns the fleet's anew.
    fn stated_format(&self) -> io::Result<Format> {
        Ok(self.written_format()?.unwrap_or(Format::FIRST))
    }

    fn written_format(&self) -> io::Result<Option<Format>> {
        let stated = String::from_utf8(self.read(FORMAT)?.unwrap_or_default()).unwrap_or_default();
        Ok(stated.trim().parse().ok().map(Format))
    }

    /// I6. Only format 1 had no file that states it, so on a later disk that has been lost, and proves nothing.
    fn is_outdated(&self) -> io::Result<bool> {
        let is_of_the_first = self.born_in().is_ok_and(|format| format == Format::FIRST);
        let is_older = self.written_format()?.map_or(is_of_the_first, |it| it < Format::BASE);
        Ok(is_older && (is_of_the_first || self.may_hold_rows()))
    }

    fn check_format(&self) -> Result<()> {
        let format = self.stated_format()?;
        if format > Format::NEWEST {
            bail!(FormatError::Newer(format));
        }
        self.formats.lock().required = format.max(Format::BASE);
        Ok(())
    }

    pub fn require_format(&self, format: Format) -> io::Result<()> {
        let required = &mut self.formats.lock().required;
        let format = format.max(*required);
        self.write(FORMAT, format!("{}\n", format.0).as_bytes()).map(|()| *required = format)
    }

    /// Opens what the directory holds, or starts afresh. `options` is given the identity's salt.
    pub fn open(
        &self,
        secrets: &[Fingerprint],
        are_all_stopped: bool,
        options: impl Fn([u8; 16]) -> StorageOptions,
    ) -> Result<Result<Opened, Halted>> {
        let open_or_create = || {
            let identity = self.identity(secrets)?;
            let (stated, is_outdated) = (self.stated_format()?, self.is_outdated()?);
            if is_outdated && !are_all_stopped {
                bail!(
                    "it is in {stated}, and nodes are upgraded one by one only from {}. Nothing was \
                     changed. Either put this node back, upgrade all to release {LAST_RELEASE}, and run \
                     `rookery fleet upgrade` there. Or stop all nodes, and start each on this build \
                     with --all-stopped (ROOKERY_ALL_STOPPED=1), from which there is no way back",
                    Format::BASE
                ); // I6
            }
            if stated == Format::FIRST
                && let Some(Ok(storage)) = identity.as_ref().map(|it| self.reopen(options(it.salt)))
            {
                self.prepare_upgrade(&storage)?;
            }
            if is_outdated {
                // I5. The last release too would go on in the fleet's older format.
                self.require_format(Format::NEWEST)?;
            } else if stated < Format::BASE {
                self.require_format(Format::BASE)?; // I5
            }
            self.remember_secrets(secrets)?;
            let damage = match &identity {
                None => "its identity is missing or unreadable".to_owned(),
                Some(identity) => match self.reopen(options(identity.salt)) {
                    Ok(storage) => {
                        return Ok(Ok(Opened {
                            node: identity.node,
                            origin: self.origin()?,
                            storage,
                        }));
                    }
                    Err(Error::Damaged(damage)) => damage,
                    Err(error) => bail!(error),
                },
            };
            if self.may_hold_rows() && self.read(DAMAGED)?.is_none() {
                self.halt(&damage)?;
                return Ok(Err(Halted { damage, node: identity.map(|it| it.node) }));
            }
            self.set_aside(&damage)?; // I2
            self.resume()?;
            let node = NodeId(rand::random_range(1..=u64::MAX));
            let identity = Identity { node, cluster: secrets[0], salt: rand::random() };
            let storage = Storage::create(&self.path, options(identity.salt))?;
            self.path.parent().map_or(Ok(()), sync_directory)?;
            let mut bytes = format::encode_in(Format::BASE, &identity);
            bytes.extend(digest(&SHA256, &bytes).as_ref());
            self.write(IDENTITY, &bytes)?; // I1
            self.adopt_files()?;
            Ok(Ok(Opened { node, origin: DiskOrigin::New, storage }))
        };
        open_or_create()
            .with_context(|| format!("cannot use the data directory {}", self.path.display()))
    }

    fn prepare_upgrade(&self, Storage { log, store, .. }: &Storage) -> Result<()> {
        let groups = log.groups().into_iter().filter(|&group| is_partition(group));
        for partition in groups.map(|group| PartitionId(group.0)) {
            // What cannot be read is damage, and is dealt with once the node runs.
            if is_half_moved(partition, &**log, &**store).unwrap_or(false) {
                bail!(
                    "in {partition}, {}, on all nodes. If all the others have started on this \
                     build, the move has ended without this one: move its directory away, start it \
                     on an empty one, and run what `rookery fleet status` says",
                    Layout::HALF_MOVED
                );
            }
        }
        // The first builds kept no such file, so its lack is no sign of a copy.
        if self.read(INODES)?.is_none() {
            self.adopt_files()?;
        }
        Ok(())
    }

    fn identity(&self, secrets: &[Fingerprint]) -> Result<Option<Identity>> {
        let Some(bytes) = self.read(IDENTITY)? else { return Ok(None) };
        match Identity::decode(&bytes)? {
            Some(identity) => {
                let latest = self.read(SECRETS)?.unwrap_or_default();
                let is_ours =
                    |it: &Fingerprint| *it == identity.cluster || latest.as_chunks().0.contains(it);
                if !secrets.iter().any(is_ours) {
                    bail!(
                        "it belongs to another cluster; give that cluster's secret, or an empty directory"
                    );
                }
                Ok(Some(identity))
            }
            None => Ok(None),
        }
    }

    /// The format that the present identity was made in.
    pub fn born_in(&self) -> Result<Format> {
        Ok(Format::of(&self.read(IDENTITY)?.unwrap_or_default())?)
    }

    /// I4. A snapshot of the whole volume keeps its inodes, and so goes unnoticed.
    fn origin(&self) -> io::Result<DiskOrigin> {
        let is_same = self.read(INODES)? == Some(self.inodes()?.into_bytes());
        Ok(if is_same { DiskOrigin::LastUsed } else { DiskOrigin::Copy })
    }

    /// Takes the present files for the node's own from now on.
    pub fn adopt_files(&self) -> io::Result<()> {
        self.write(INODES, self.inodes()?.as_bytes())
    }

    /// Inodes are reused, so each goes with its time of birth where the file system keeps that. The
    /// identity is never changed (I1), so its time of change also shows a copy made over it.
    fn inodes(&self) -> io::Result<String> {
        let line = |part| {
            let file = fs::metadata(self.path.join(part))?;
            let born = file.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
            let born = born.unwrap_or_default().as_nanos();
            let (seconds, nanos) =
                if file.is_file() { (file.ctime(), file.ctime_nsec()) } else { (0, 0) };
            Ok(format!("{part} {} {born} {seconds}.{nanos:09}\n", file.ino()))
        };
        [IDENTITY, "log", "store"].into_iter().map(line).collect()
    }

    /// Tells these files from any copy on the same machine, even one of the whole volume.
    pub fn whereabouts(&self) -> io::Result<String> {
        Ok(format!("{} {}", fs::metadata(&self.path)?.dev(), self.inodes()?))
    }

    fn reopen(&self, options: StorageOptions) -> rookery_storage::Result<Storage> {
        match self.read(DAMAGED)?.or(self.read(HALTED)?) {
            Some(damage) => Err(Error::Damaged(String::from_utf8_lossy(&damage).into_owned())),
            None => Storage::open(&self.path, options),
        }
    }

    /// Not if the node never joined a cluster, of which format 1 kept no note.
    fn may_hold_rows(&self) -> bool {
        let has = |name: &str| self.path.join(name).exists();
        let is_new = self.born_in().is_ok_and(|format| format > Format::FIRST) || !has(INODES);
        (has("log") || has("store")) && (has(CLUSTER) || !is_new)
    }

    /// In its log and its store.
    pub fn stored_bytes(&self) -> u64 {
        WITH_ROWS.map(|part| stored_bytes(&self.path.join(part))).iter().sum()
    }

    /// Keeps the next start from opening the log and the store, until [`DataDir::resume`].
    pub fn halt(&self, damage: &str) -> io::Result<()> {
        self.write(HALTED, damage.as_bytes())
    }

    pub fn resume(&self) -> io::Result<()> {
        if self.path.join(HALTED).exists() {
            fs::remove_file(self.path.join(HALTED))?;
        }
        Ok(())
    }

    /// Has the next start give this identity up.
    pub fn condemn(&self, damage: &str, fate: Fate) -> io::Result<()> {
        let erasure = if fate == Fate::Erased { ERASURE } else { "" };
        self.write(DAMAGED, [damage, erasure].concat().as_bytes())
    }

    fn set_aside(&self, damage: &str) -> io::Result<()> {
        let parts: Vec<_> = PARTS.iter().filter(|part| self.path.join(part).exists()).collect();
        if parts.is_empty() {
            return Ok(());
        }
        let mut names = (1..).map(|number| self.path.join(format!("{SET_ASIDE}{number}")));
        let aside = names.find(|name| !name.exists()).expect("numbers do not run out");
        fs::create_dir(&aside)?;
        let is_erased = self.read(DAMAGED)?.is_some_and(|it| it.ends_with(ERASURE.as_bytes()));
        for part in parts {
            match self.path.join(part) {
                files if is_erased && files.is_dir() => fs::remove_dir_all(files)?, // I3
                files => fs::rename(files, aside.join(part))?,
            }
            sync_directory(&aside)?;
            sync_directory(&self.path)?;
        }
        tracing::warn!(
            "starting as a new node, with the old files in {}: {damage}",
            aside.display()
        );
        Ok(())
    }

    /// The names of the directories that were set aside.
    pub fn list_set_aside(&self) -> Vec<String> {
        let entries = self.path.read_dir().into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        names
            .filter(|it| it.strip_prefix(SET_ASIDE).is_some_and(|it| it.parse::<u32>().is_ok()))
            .collect()
    }

    /// `None` if that one has no log and no store.
    pub fn former_files(&self, name: &str) -> Option<FormerFiles> {
        let aside = self.path.join(name);
        WITH_ROWS.iter().find(|part| aside.join(part).exists())?;
        let identity = Identity::decode(&fs::read(aside.join(IDENTITY)).unwrap_or_default());
        Some(FormerFiles { name: name.into(), disk: identity.ok().flatten().map(|it| it.node) })
    }

    /// The identity and the note of the damage stay.
    pub fn remove_former_files(&self, name: &str) -> io::Result<()> {
        let aside = self.path.join(name);
        let mut parts = WITH_ROWS.iter().map(|part| aside.join(part)).filter(|it| it.exists());
        parts.try_for_each(fs::remove_dir_all)?;
        sync_directory(&aside)
    }

    /// Lets the directory be opened with any of these from now on, and with the one it was made under.
    pub fn remember_secrets(&self, secrets: &[Fingerprint]) -> io::Result<()> {
        if self.read(SECRETS)?.as_deref() == Some(secrets.as_flattened()) {
            return Ok(());
        }
        self.write(SECRETS, secrets.as_flattened())
    }

    /// They are only hints, so a file that cannot be read holds none.
    pub fn peers(&self) -> Addresses {
        let bytes = self.read(PEERS).ok().flatten().unwrap_or_default();
        match Format::of(&bytes) {
            Ok(Format::FIRST) => format::decode(&bytes).map(Addresses::of_peers),
            _ => format::decode(&bytes),
        }
        .unwrap_or_default()
    }

    pub fn remember_peers(&self, addresses: &Addresses) -> io::Result<()> {
        self.write(PEERS, &format::encode_in(Format::BASE, addresses))
    }

    pub fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match fs::read(self.path.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Replaces a file, durably and all at once.
    pub fn write(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let draft = self.path.join(format!("{name}.new"));
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(bytes)?;
        file.sync_all()?;
        fs::rename(draft, self.path.join(name))?;
        sync_directory(&self.path)
    }
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::CHILDREN;

    /// Starts and stops a node of `cluster`, and gives its id and whether that is new.
    fn start(path: &Path, cluster: u8) -> Result<(NodeId, bool)> {
        open(path, cluster).map(|(node, origin)| (node, origin == DiskOrigin::New))
    }

    fn open(path: &Path, cluster: u8) -> Result<(NodeId, DiskOrigin)> {
        open_if(path, cluster, false)
    }

    fn open_if(path: &Path, cluster: u8, are_all_stopped: bool) -> Result<(NodeId, DiskOrigin)> {
        let options = |salt| StorageOptions {
            merge: rookery_kv::cells::merge,
            salt,
            disk: Default::default(),
            memory_bytes: 64 << 20,
            cores: 1,
        };
        let opened = DataDir::lock(path)?.open(&[[cluster; 32]], are_all_stopped, options)?;
        let opened = opened.map_err(|halted| anyhow::anyhow!("halted: {}", halted.damage))?;
        Ok((opened.node, opened.origin))
    }

    fn change_identity(path: &Path, at: usize) {
        let mut bytes = fs::read(path.join(IDENTITY)).unwrap();
        bytes[at] ^= 64;
        fs::write(path.join(IDENTITY), bytes).unwrap();
    }

    #[test]
    fn files_that_are_copies_count_as_such_until_they_are_adopted() {
        let _alone = CHILDREN.write();
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("node");
        let origin = || open(path, 1).unwrap().1;
        assert_eq!([origin(), origin()], [DiskOrigin::New, DiskOrigin::LastUsed]);
        for (script, expected) in [
            ("mv node away; mv away node", DiskOrigin::LastUsed),
            ("cp -a node copy; rm -r node; mv copy node", DiskOrigin::Copy),
            (
                "cp -a node copy; rm -r node/log node/store; mv copy/log copy/store node",
                DiskOrigin::Copy,
            ),
            ("cp -a node again; cp -a again/. node", DiskOrigin::Copy),
        ] {
            // The clock that stamps files is coarse.
            let script = format!("sleep 0.02; {script}");
            let mut shell = std::process::Command::new("sh");
            assert!(
                shell.args(["-ec", &script]).current_dir(&directory).status().unwrap().success()
            );
            assert_eq!([origin(), origin()], [expected; 2], "{script}");
            DataDir::lock(path).unwrap().adopt_files().unwrap();
            assert_eq!(origin(), DiskOrigin::LastUsed);
        }
    }

    #[test]
    fn only_in_the_first_format_are_files_without_a_note_of_their_inodes_no_copies() {
        let _no_children = CHILDREN.read();
        for (format, expected) in [("1\n", DiskOrigin::LastUsed), ("2\n", DiskOrigin::Copy)] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path();
            open(path, 1).unwrap();
            fs::remove_file(path.join(INODES)).unwrap();
            fs::write(path.join(FORMAT), format).unwrap();
            assert_eq!(open_if(path, 1, true).unwrap().1, expected);
        }
    }

    #[test]
    fn an_older_disk_is_left_alone_until_all_nodes_are_stopped() {
        let _no_children = CHILDREN.read();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let marked = || DataDir::lock(path).unwrap().stated_format().unwrap();
        let (node, _) = open(path, 1).unwrap();
        fs::write(path.join(CLUSTER), "joined").unwrap();
        for format in (Format::FIRST.0..Format::BASE.0).map(Format) {
            fs::write(path.join(FORMAT), format.0.to_string()).unwrap();
            let refusal = format!("{:#}", open(path, 1).unwrap_err());
            assert!(
                refusal.contains("fleet upgrade") && refusal.contains("--all-stopped"),
                "{refusal}"
            );
            assert_eq!(marked(), format);
            assert_eq!(open_if(path, 1, true).unwrap().0, node);
            assert_eq!(marked(), Format::NEWEST);
            assert_eq!(open(path, 1).unwrap().0, node, "it is said once");
        }
        // The last release can be put back, even if the option is given needlessly.
        fs::write(path.join(FORMAT), Format::BASE.0.to_string()).unwrap();
        open_if(path, 1, true).unwrap();
        assert_eq!(marked(), Format::BASE);
    }

    #[test]
    fn a_directory_that_is_busy_foreign_or_newer_is_refused_and_left_alone() {
        let _no_children = CHILDREN.read();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let refusal = |cluster| format!("{:#}", start(path, cluster).unwrap_err());
        let (node, newborn) = start(path, 1).unwrap();
        assert!(newborn);

        let running = DataDir::lock(path).unwrap();
        assert!(refusal(1).ends_with("is in use by another node"));
        drop(running);
        assert!(refusal(2).contains("belongs to another cluster"));
        change_identity(path, 0);
        assert!(refusal(1).ends_with("upgrade this node"));
        change_identity(path, 0);
        let stated = || fs::read_to_string(path.join(FORMAT)).unwrap();
        assert_eq!(stated(), "11\n");
        fs::write(path.join(FORMAT), "200\n").unwrap();
        assert!(refusal(1).contains("format 200 is newer"));
        fs::write(path.join(FORMAT), "1\n").unwrap();
        assert!(refusal(2).contains("belongs to another cluster"));
        assert_eq!(stated(), "1\n");

        assert_eq!(start(path, 1).unwrap(), (node, false));
        assert_eq!(stated(), "11\n");
        assert!(!path.join("set-aside-1").exists());
    }

    #[test]
    fn a_directory_that_is_not_whole_stays_as_it_is_until_it_is_set_aside_for_a_new_identity() {
        let _no_children = CHILDREN.read();
        let harms: [fn(&Path); 5] = [
            |path| fs::remove_dir_all(path.join("store")).unwrap(),
            |path| fs::remove_dir_all(path.join("log")).unwrap(),
            |path| fs::remove_file(path.join(IDENTITY)).unwrap(),
            |path| change_identity(path, 3),
            |path| DataDir::lock(path).unwrap().halt("a bad block").unwrap(),
        ];
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let (mut old, _) = start(path, 1).unwrap();
        fs::write(path.join(CLUSTER), "").unwrap();
        for (number, harm) in (1..).zip(harms) {
            harm(path);
            let present = |path: &Path| PARTS.map(|part| path.join(part).exists());
            let left = present(path);
            assert!(start(path, 1).unwrap_err().to_string().starts_with("halted"));
            assert_eq!(present(path), left);
            DataDir::lock(path).unwrap().condemn("a bad block", Fate::Kept).unwrap();
            let left = present(path);
            let (new, newborn) = start(path, 1).unwrap();
            assert!(newborn && new != old);
            assert_eq!(present(&path.join(format!("set-aside-{number}"))), left);
            assert_eq!(start(path, 1).unwrap(), (new, false));
            old = new;
        }
    }
}

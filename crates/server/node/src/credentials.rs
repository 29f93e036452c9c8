//! The files that hold a node's secret and its certificate. They are read again every second, so
//! either can be replaced while the node runs. Whatever is wrong with a new one, the old one stays.
//!
//! A secret is replaced in two steps, each taken on every node before the next: the new one is put
//! in `FILE.next`, and a node then honours both; and that is moved over `FILE`. A secret that
//! can be guessed is honoured only between those steps, since no other opens the node's directory.

use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use rookery_auth::{Certificate, Certificates, Fingerprint, Keyring, Secret, hex};
use tokio::sync::watch;

use crate::disk::data_dir::DataDir;
use crate::sockets::port;
use crate::{CertificateFiles, Config};

const SELF_SIGNED: &str = "certificate.pem";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub struct Credentials {
    pub keyring: Keyring,
    pub certificates: Certificates,
    renewals: watch::Sender<Arc<Certificate>>,
    sources: Sources,
    secrets: Vec<Vec<u8>>,
    pems: [Vec<u8>; 2],
}

struct Sources {
    secret_file: PathBuf,
    certificate: Option<CertificateFiles>,
    host: String,
    directory: Arc<DataDir>,
}

impl Credentials {
    pub fn load(config: &Config, directory: Arc<DataDir>) -> Result<Credentials> {
        config.backup_key_file.as_deref().map(crate::backups::read_keys).transpose()?;
        let sources = Sources {
            secret_file: config.secret_file.clone(),
            certificate: config.certificate.clone(),
            host: port::split(&config.advertise).0.to_owned(),
            directory,
        };
        let (secrets, pems) = (sources.secrets()?, sources.pems()?);
        let (renewals, certificates) = watch::channel(Sources::parse(&pems)?);
        let keyring = Keyring::new(sources.stretch(&secrets));
        Ok(Credentials { keyring, certificates, renewals, sources, secrets, pems })
    }

    pub fn fingerprints(&self) -> Vec<Fingerprint> {
        self.keyring.all().iter().map(|secret| secret.fingerprint()).collect()
    }

    pub fn follow_files(mut self) -> ! {
        let mut last_complaint = None;
        loop {
            thread::sleep(LOOK_INTERVAL);
            let outcome = self.renew_secrets().and(self.renew_certificate());
            let complaint = outcome.err().map(|error| format!("{error:#}"));
            if let Some(complaint) = complaint.as_ref().filter(|_| complaint != last_complaint) {
                tracing::warn!("keeping the credentials that are in use: {complaint}");
            }
            last_complaint = complaint;
        }
    }

    fn renew_secrets(&mut self) -> Result<()> {
        let texts = self.sources.secrets()?;
        if texts == self.secrets {
            return Ok(());
        }
        // Else one slip, copied to every node, would leave data directories that no file opens.
        ensure!(
            texts.iter().any(|text| self.secrets.contains(text)),
            "the secret has changed all at once; put the old one back, and the new one in {}",
            self.sources.next_secret_file().display()
        );
        let secrets = self.sources.stretch(&texts);
        let fingerprints = Vec::from_iter(secrets.iter().map(Secret::fingerprint));
        self.sources.directory.remember_secrets(&fingerprints)?;
        let names = Vec::from_iter(fingerprints.iter().map(|it| hex(&it[..4])));
        tracing::info!("honouring the secrets with the fingerprints {}", names.join(" and "));
        self.keyring.replace(secrets);
        self.secrets = texts;
        Ok(())
    }

    fn renew_certificate(&mut self) -> Result<()> {
        let pems = self.sources.pems()?;
        if pems != self.pems {
            self.renewals.send_replace(Sources::parse(&pems)?);
            self.pems = pems;
            tracing::info!("showing clients a new certificate");
        }
        Ok(())
    }
}

impl Sources {
    fn next_secret_file(&self) -> PathBuf {
        self.secret_file.with_added_extension("next")
    }

    /// The next is read first, so that a move between the two reads hides neither.
    fn secrets(&self) -> Result<Vec<Vec<u8>>> {
        let is_absent = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(|it: &std::io::Error| it.kind() == ErrorKind::NotFound)
        };
        let next = match read_secret(&self.next_secret_file()) {
            Err(error) if is_absent(&error) => None,
            next => Some(next?),
        };
        let current = read_secret(&self.secret_file)?;
        let next = next.filter(|next| *next != current);
        let (file, next_file) = (self.secret_file.display(), self.next_secret_file());
        match &next {
            Some(next) => refuse_guessable(next, &next_file)?,
            None => ensure!(
                !Secret::is_guessable(&current),
                "the secret in {file} is easy to guess. For a new cluster, fill that with `openssl \
                 rand -hex 32`. If a cluster has it already, leave it, put a new one in {} on every \
                 node, and when all run, move that over it",
                next_file.display()
            ),
        }
        Ok([current].into_iter().chain(next).collect())
    }

    fn stretch(&self, texts: &[Vec<u8>]) -> Vec<Secret> {
        if texts.iter().any(|text| Secret::is_guessable(text)) {
            let next = self.next_secret_file();
            tracing::warn!("the secret is easy to guess until {} is moved over it", next.display());
        }
        if fs::metadata(&self.secret_file).is_ok_and(|file| file.mode() & 0o004 != 0) {
            tracing::warn!("every user may read {}; `chmod o=` it", self.secret_file.display());
        }
        texts.iter().map(|text| Secret::stretch(text)).collect()
    }

    /// The chain and its key. A self-signed certificate is made anew if it is missing or unreadable.
    fn pems(&self) -> Result<[Vec<u8>; 2]> {
        if let Some(CertificateFiles { chain, key }) = &self.certificate {
            return Ok([read(chain)?, read(key)?]);
        }
        let kept = self.directory.read(SELF_SIGNED)?;
        if let Some(pem) = kept.filter(|pem| Certificate::from_pem(pem, pem).is_ok()) {
            return Ok([pem.clone(), pem]);
        }
        let pem = Certificate::self_signed_pem(&self.host)?.into_bytes();
        self.directory.write(SELF_SIGNED, &pem)?;
        Ok([pem.clone(), pem])
    }

    fn parse([chain, key]: &[Vec<u8>; 2]) -> Result<Arc<Certificate>> {
        let refusal = |error| anyhow!("cannot use --tls-chain with --tls-key: {error}");
        Certificate::from_pem(chain, key).map(Arc::new).map_err(refusal)
    }
}

/// White space at either end does not count, since editors add and remove it.
pub fn read_secret(path: &Path) -> Result<Vec<u8>> {
    let secret = read(path)?.trim_ascii().to_vec();
    ensure!(!secret.is_empty(), "{} is empty; fill it with `openssl rand -hex 32`", path.display());
    Ok(secret)
}

pub fn refuse_guessable(secret: &[u8], path: &Path) -> Result<()> {
    ensure!(
        !Secret::is_guessable(secret),
        "the secret in {} is easy to guess; fill it with `openssl rand -hex 32`",
        path.display()
    );
    Ok(())
}

fn read(path: &Path) -> Result<Vec<u8>> {
    fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

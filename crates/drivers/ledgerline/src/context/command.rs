//! `ledgerline context`: saves how to reach each cluster, and which is meant when a command names none.

use std::path;

use anyhow::{Context as _, Result, ensure};

use super::saved::{Context, Saved};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save how to reach a cluster, and use it from now on.
    Create {
        name: String,
        #[command(flatten)]
        context: Context,
    },
    /// Change what is given of a saved context.
    Set {
        name: String,
        #[command(flatten)]
        context: Context,
    },
    /// Choose the cluster that is meant when a command names none.
    Use { name: String },
    /// Show the saved contexts. The current one has a star.
    List {
        /// Print JSON instead.
        #[arg(long)]
        json: bool,
    },
    /// Forget a context. The cluster is not touched.
    Delete { name: String },
}

pub fn run(command: Command) -> Result<()> {
    let mut saved = Saved::read()?;
    let outcome = match command {
        Command::Create { name, context } => {
            ensure!(
                !saved.contexts.contains_key(&name),
                "the context `{name}` exists; change it with `context set`"
            );
            ensure!(context.names_a_cluster(), "name the cluster with --dir, --url, --admin-url or --etcd");
            saved.contexts.insert(name.clone(), anchored(context)?);
            format!("Commands now go to {}.", saved.current.insert(name))
        }
        Command::Set { name, context } => {
            let (old, new) = (saved.get(&name)?.clone(), anchored(context)?);
            let either = |new: Vec<String>, old| if new.is_empty() { old } else { new };
            let context = Context {
                dir: new.dir.or(old.dir),
                url: new.url.or(old.url),
                admin_url: either(new.admin_url, old.admin_url),
                etcd: either(new.etcd, old.etcd),
                credentials: new.credentials.or(old.credentials),
                login_file: new.login_file.or(old.login_file),
            };
            saved.contexts.insert(name.clone(), context);
            format!("The context {name} is changed.")
        }
        Command::Use { name } => {
            saved.get(&name)?;
            format!("Commands now go to {}.", saved.current.insert(name))
        }
        Command::Delete { name } => {
            saved.get(&name)?;
            saved.contexts.remove(&name);
            saved.current.take_if(|current| *current == name);
            format!("The context {name} is forgotten.")
        }
        Command::List { json } => return list(&saved, json),
    };
    saved.write()?;
    println!("{outcome}");
    Ok(())
}

/// Makes its paths hold from any working directory.
fn anchored(mut context: Context) -> Result<Context> {
    for given in [&mut context.dir, &mut context.credentials, &mut context.login_file].into_iter().flatten() {
        given.metadata().with_context(|| format!("cannot find {}", given.display()))?;
        *given = path::absolute(&*given)?;
    }
    Ok(context)
}

fn list(saved: &Saved, as_json: bool) -> Result<()> {
    if as_json {
        println!("{}", serde_json::to_string_pretty(saved)?);
        return Ok(());
    }
    for (name, Context { dir, url, admin_url, etcd, .. }) in &saved.contexts {
        let dir = dir.as_ref().map(|dir| dir.display().to_string());
        let places: Vec<_> = dir.iter().chain(url).chain(admin_url).chain(etcd).map(String::as_str).collect();
        println!(
            "{} {name:16} {}",
            if saved.current.as_ref() == Some(name) { '*' } else { ' ' },
            places.join(" ")
        );
    }
    Ok(())
}

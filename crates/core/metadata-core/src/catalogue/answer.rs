//! What each of a lane's questions means in the store.

use futures_util::future::try_join3;
use records::catalogue::{Admission, Answer, Question};

use super::{CatalogueStore, Failure, listing, schemas, topics, watchers};
use crate::Error;

/// Answers a lane's question. It fails only if the store does.
pub async fn answer(store: &impl CatalogueStore, question: Question) -> Result<Answer, Error> {
    let answer = match question {
        Question::Partitions { topic, may_create } => {
            topics::partitions(store, &topic, may_create).await.map(Answer::Partitions)
        }
        Question::Admit(admission) => admit(store, admission).await,
        Question::Recognise(asked) => schemas::recognise(store, &asked).await.map(Answer::Recognised),
        Question::Topics(selection) => listing::select(store, &selection).await.map(Answer::Topics),
        Question::Changes { selection, after } => {
            listing::changes(store, &selection, after).await.map(Answer::Changes)
        }
        Question::MirroredSchema { .. } => {
            return Err(Error::Unknown("only a mirror is asked for that".into()));
        }
        Question::Schema { topic, version } => schemas::get(store, &topic, version)
            .await
            .map(|(version, schema)| Answer::Schema(version, schema)),
    };
    match answer {
        Ok(answer) => Ok(answer),
        Err(Failure::Refused(refusal)) => Ok(Answer::Refused(refusal)),
        Err(Failure::Store(error)) => Err(error),
    }
}

async fn admit(store: &impl CatalogueStore, admission: Admission) -> Result<Answer, Failure> {
    let topic = &admission.topic;
    let register = async {
        let (policies, is_partition) = topics::admit(store, &admission).await?;
        let Some((schema, usage)) = &admission.schema else {
            if admission.requires_schema {
                schemas::check_untyped(store, topic).await?;
            }
            return Ok((None, is_partition));
        };
        if policies.schemas_are_fixed {
            schemas::check_nothing_is_added(store, topic, schema, *usage, admission.reach).await?;
        }
        let version =
            schemas::admit(store, topic, schema, *usage, policies.compatibility(), admission.reach).await?;
        Ok::<_, Failure>((Some(version), is_partition))
    };
    let count = async { if admission.is_new { watchers::count(store, topic).await } else { Ok(0) } };
    let translate = async {
        if admission.wants_translation {
            schemas::translation(store, topic).await.map(Some)
        } else {
            Ok(None)
        }
    };
    let ((version, is_partition), watchers, translation) = try_join3(register, count, translate).await?;
    Ok(Answer::Admitted { version, watchers, is_partition, translation })
}

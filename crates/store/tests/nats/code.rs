use crate::harness::Stores;
use bytes::Bytes;
use model::{Role, TenantId};
use store::nats::CodeStore;

const TOLLGATE: TenantId = TenantId(1);

fn zip(bytes: usize) -> Bytes {
    let mut zip = vec![0; bytes];
    rand::fill(&mut zip[..]);
    zip.into()
}

#[tokio::test]
async fn code_outlives_the_loss_of_any_one_disk() {
    let mut stores = Stores::start();
    let control = CodeStore::connect(&stores.client(Role::Control)).unwrap();
    let worker = CodeStore::connect(&stores.client(Role::Worker)).unwrap();
    for lost in 0..3 {
        let zip = zip(2_500_000);
        let code = control.put(TOLLGATE, zip.clone()).await.unwrap();

        stores.wipe(lost);

        assert_eq!(worker.get(TOLLGATE, code).await.unwrap(), zip);
    }
}

#[tokio::test]
async fn one_copy_is_not_called_saved() {
    let mut stores = Stores::start();
    stores.kill(0);
    stores.kill(1);
    let control = CodeStore::connect(&stores.client(Role::Control)).unwrap();

    assert!(control.put(TOLLGATE, zip(100)).await.is_err());
}

#[tokio::test]
async fn the_hash_of_another_tenants_code_fetches_nothing() {
    let stores = Stores::start();
    let control = CodeStore::connect(&stores.client(Role::Control)).unwrap();
    let code = control.put(TOLLGATE, zip(100)).await.unwrap();

    assert!(control.get(TenantId(2), code).await.is_err());
}

#[tokio::test]
async fn a_worker_may_not_write_code() {
    let stores = Stores::start();
    let control = CodeStore::connect(&stores.client(Role::Control)).unwrap();
    control.put(TOLLGATE, zip(100)).await.unwrap();
    let worker = CodeStore::connect(&stores.client(Role::Worker)).unwrap();

    assert!(worker.put(TOLLGATE, zip(100)).await.is_err());
}

/* Lets a test advance the counters of transaction IDs and OIDs without billions of transactions. */
#include "postgres.h"

#include "access/clog.h"
#include "access/subtrans.h"
#include "access/transam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "fmgr.h"
#include "storage/lwlock.h"

PG_MODULE_MAGIC;

#if PG_VERSION_NUM < 170000
#define TransamVariables ShmemVariableCache
#endif

#define XIDS_PER_CLOG_PAGE (BLCKSZ * 4)
#define XIDS_PER_SUBTRANS_PAGE (BLCKSZ / sizeof(TransactionId))

/* Gives the caller's transaction, which has no ID yet, a full ID that is less than 2^31 ahead. */
PG_FUNCTION_INFO_V1(assign_xid);
Datum
assign_xid(PG_FUNCTION_ARGS)
{
	FullTransactionId full_xid = FullTransactionIdFromU64(PG_GETARG_INT64(0));
	TransactionId xid = XidFromFullTransactionId(full_xid);

	LWLockAcquire(XidGenLock, LW_EXCLUSIVE);
	/* Each call clears a page, so that page must have no ID that is in use. */
	if (full_xid.value < TransamVariables->nextXid.value + XIDS_PER_CLOG_PAGE)
		elog(ERROR, "the transaction ID is less than a page ahead");
	ExtendCLOG(Max(xid - xid % XIDS_PER_CLOG_PAGE, FirstNormalTransactionId));
	ExtendSUBTRANS(Max(xid - xid % XIDS_PER_SUBTRANS_PAGE, FirstNormalTransactionId));
	TransamVariables->nextXid = full_xid;
	LWLockRelease(XidGenLock);
	PG_RETURN_INT64(U64FromFullTransactionId(GetTopFullTransactionId()));
}

PG_FUNCTION_INFO_V1(set_next_oid);
Datum
set_next_oid(PG_FUNCTION_ARGS)
{
	LWLockAcquire(OidGenLock, LW_EXCLUSIVE);
	TransamVariables->nextOid = PG_GETARG_INT64(0);
	TransamVariables->oidCount = 0;
	XLogPutNextOid(TransamVariables->nextOid);
	LWLockRelease(OidGenLock);
	PG_RETURN_INT64(PG_GETARG_INT64(0));
}

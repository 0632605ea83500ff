/* Lets a test reach wraparound without running four billion transactions. */
#include "postgres.h"

#include "access/multixact.h"
#include "access/transam.h"
#include "fmgr.h"

PG_MODULE_MAGIC;

/* Sets the next transaction ID, multixact ID and member offset. Each must start an SLRU page. */
PG_FUNCTION_INFO_V1(skip_identifiers);
Datum
skip_identifiers(PG_FUNCTION_ARGS)
{
	AdvanceNextFullTransactionIdPastXid((TransactionId) PG_GETARG_INT64(0) - 1);
	MultiXactAdvanceNextMXact((MultiXactId) PG_GETARG_INT64(1), (MultiXactOffset) PG_GETARG_INT64(2));
	/* Creates the page of the next multixact. */
	TrimMultiXact();
	PG_RETURN_VOID();
}

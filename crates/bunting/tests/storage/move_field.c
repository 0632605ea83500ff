/*
 * Makes one field of each new backend read as it would in a server with another layout.
 * The file at FIELD_NAME_PATH names the field.
 */
#include "postgres.h"

/* These options need the headers of other libraries. */
#undef ENABLE_GSS
#undef USE_OPENSSL

#include "fmgr.h"
#include "libpq/libpq-be.h"
#include "miscadmin.h"
#include "optimizer/planner.h"
#include "storage/buf_internals.h"
#include "storage/proc.h"

PG_MODULE_MAGIC;

static PlannedStmt *
plan_with_subplans(Query *query, const char *text, int options, ParamListInfo parameters)
{
	PlannedStmt *plan = standard_planner(query, text, options, parameters);

	plan->subplans = lappend(plan->subplans, NULL);
	return plan;
}

void
_PG_init(void)
{
	char		name[64] = "";
	FILE	   *file = fopen(FIELD_NAME_PATH, "r");

	fgets(name, sizeof(name), file);
	fclose(file);
	if (strcmp(name, "user_name") == 0)
		MyProcPort->user_name = MyProcPort->database_name;
	else if (strcmp(name, "roleId") == 0)
		MyProc->roleId = MyProc->databaseId;
	else if (strcmp(name, "buf_id") == 0)
		GetBufferDescriptor(NBuffers - 1)->buf_id = 0;
	else if (strcmp(name, "worker_size") == 0)
		max_worker_processes++;
	else if (strcmp(name, "subplans") == 0)
		planner_hook = plan_with_subplans;
}

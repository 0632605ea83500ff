"""Runs the migrations of installed open-source applications, one at a time."""

from urllib.parse import unquote, urlsplit

APPLICATION_NAME = "migrate"
DJANGO_APPS = [f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions", "sites")]
WAGTAIL_APPS = [
    "taggit",
    "wagtail",
    *(f"wagtail.{name}" for name in ("admin", "documents", "embeds", "images", "search", "users")),
    *(f"wagtail.contrib.{name}" for name in ("forms", "redirects", "search_promotions")),
]


class DjangoApplication:
    def __init__(self, name: str):
        import django
        from django.conf import settings

        if name == "oscar":
            import oscar.defaults

            options = {key: value for key, value in vars(oscar.defaults).items() if key.isupper()}
            options["INSTALLED_APPS"] = oscar.INSTALLED_APPS
            engine = "haystack.backends.simple_backend.SimpleEngine"
            options["HAYSTACK_CONNECTIONS"] = {"default": {"ENGINE": engine}}
        else:
            options = {"INSTALLED_APPS": DJANGO_APPS + WAGTAIL_APPS}
        database = {
            "ENGINE": "django.db.backends.postgresql",
            "OPTIONS": {"application_name": APPLICATION_NAME},
        }
        settings.configure(
            DATABASES={"default": database}, SECRET_KEY="test", STATIC_URL="/static/", **options
        )
        django.setup()

    def create_executor(self, url: str):
        from django.db import connection
        from django.db.migrations.executor import MigrationExecutor

        parts = urlsplit(url)
        connection.close()
        connection.settings_dict.update(
            NAME=parts.path[1:],
            USER=unquote(parts.username),
            PASSWORD=unquote(parts.password),
            HOST=parts.hostname,
            PORT=parts.port,
        )
        return MigrationExecutor(connection)

    def list_migrations(self, url: str) -> list[str]:
        executor = self.create_executor(url)
        executor.recorder.ensure_schema()
        plan = executor.migration_plan(executor.loader.graph.leaf_nodes())
        self.migrations = {str(migration): migration for migration, _ in plan}
        self.state = executor._create_project_state()
        return list(self.migrations)

    def run_migration(self, url: str, name: str):
        from django.db import connection

        executor = self.create_executor(url)
        try:
            self.next_state = executor.apply_migration(self.state.clone(), self.migrations[name])
        finally:
            connection.close()

    def finish_migration(self):
        self.state = self.next_state


class MlflowApplication:
    def create_engine(self, url: str):
        import sqlalchemy

        return sqlalchemy.create_engine(
            url.replace("postgresql:", "postgresql+psycopg:", 1),
            connect_args={"application_name": APPLICATION_NAME},
            poolclass=sqlalchemy.NullPool,
        )

    def list_migrations(self, url: str) -> list[str]:
        from alembic.script import ScriptDirectory
        from mlflow.store.db.utils import _get_alembic_config
        from mlflow.store.tracking.dbmodels.initial_models import Base

        Base.metadata.create_all(self.create_engine(url))
        self.config = _get_alembic_config(url)
        revisions = ScriptDirectory.from_config(self.config).walk_revisions()
        return [it.revision for it in revisions][::-1]

    def run_migration(self, url: str, name: str):
        from alembic import command

        with self.create_engine(url).begin() as connection:
            self.config.attributes["connection"] = connection
            command.upgrade(self.config, name)

    def finish_migration(self):
        """Alembic reads its state from the database."""


def load_application(name: str):
    return MlflowApplication() if name == "mlflow" else DjangoApplication(name)

"""Django on a sealed database, with migrations, templates and translations from the pack."""

import secrets
from wsgiref.simple_server import make_server

import tallyguard
from django.conf import settings
from django.core.management import call_command
from django.core.wsgi import get_wsgi_application

options = {"volume": tallyguard.Volume.open()}
settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"],
    DATABASES={"default": {"ENGINE": "tallyguard.django", "NAME": "site", "OPTIONS": options}},
    INSTALLED_APPS=["django.contrib.contenttypes", "notes"],
    LANGUAGE_CODE="de",
    ROOT_URLCONF="notes.views",
    SECRET_KEY=secrets.token_hex(),
    TEMPLATES=[{"BACKEND": "django.template.backends.django.DjangoTemplates", "APP_DIRS": True}],
    TIME_ZONE="UTC",
)
server = make_server("127.0.0.1", 0, get_wsgi_application())
call_command("migrate", verbosity=0)
print(f"http://127.0.0.1:{server.server_port}", flush=True)
server.serve_forever()

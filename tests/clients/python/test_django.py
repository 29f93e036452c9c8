"""The life of a project: startproject, migrations, a superuser, the admin, and inspectdb."""

import os
import shutil
import subprocess
import sys
from decimal import Decimal
from io import StringIO
from pathlib import Path
from urllib.parse import urlsplit

import django
import pytest
from django.core.management import call_command
from django.db import IntegrityError, transaction
from django.db.models import Count, F, Sum
from django.test import Client


def manage(*words):
    said = StringIO()
    call_command(*words, stdout=said)
    return said.getvalue()


@pytest.fixture(scope="module")
def admin(tmp_path_factory):
    directory, url = tmp_path_factory.mktemp("project"), urlsplit(os.environ["DATABASE_URL"])
    subprocess.run([sys.executable, "-m", "django", "startproject", "store", directory], check=True)
    shutil.copytree(Path(__file__).with_name("shop"), directory / "shop")
    database = {"NAME": url.path[1:], "USER": url.username, "PASSWORD": url.password, "HOST": url.hostname, "PORT": url.port}
    with open(directory / "store/settings.py", "a") as settings:
        print("INSTALLED_APPS += ['shop']; ALLOWED_HOSTS = ['testserver']", file=settings)
        print(f"DATABASES['default'] = dict(ENGINE='django.db.backends.postgresql', **{database})", file=settings)
    sys.path.insert(0, str(directory))
    os.environ.update(DJANGO_SETTINGS_MODULE="store.settings", DJANGO_SUPERUSER_PASSWORD="secret")
    django.setup()
    manage("makemigrations", "shop")
    manage("migrate")
    manage("createsuperuser", "--noinput", "--username=ann", "--email=ann@example.com")
    client = Client()
    assert client.post("/admin/login/", {"username": "ann", "password": "wrong"}).status_code == 200
    assert client.post("/admin/login/", {"username": "ann", "password": "secret"}).status_code == 302
    return client


def test_the_admin(admin):
    from django.contrib.auth.models import User
    from shop.models import Product, Purchase

    add = lambda model, **fields: admin.post(f"/admin/shop/{model}/add/", fields)
    for name, price in [("Pen", "1.50"), ("Ink", "4"), ("Pencil", "0.25")]:
        assert add("product", name=name, price=price, details='{"stock": 3}').status_code == 302
    assert "already exists" in add("product", name="Pen", price="1", details="{}").text
    ids = list(Product.objects.order_by("name").values_list("id", flat=True))
    assert add("purchase", buyer=User.objects.get().id, products=ids[:2], origin="10.0.0.1").status_code == 302

    assert "2 results" in admin.get("/admin/shop/product/?q=pen&o=2").text
    assert "1 purchase" in admin.get("/admin/shop/purchase/").text
    assert "Added." in admin.get(f"/admin/shop/product/{ids[0]}/history/").text
    assert admin.post(f"/admin/shop/product/{ids[2]}/delete/", {"post": "yes"}).status_code == 302

    assert Product.objects.filter(details__stock__gt=2).update(price=F("price") * 2) == 2
    with pytest.raises(IntegrityError), transaction.atomic():
        Product.objects.update(price=-1)
    totals = Purchase.objects.filter(origin__startswith="10.").annotate(total=Sum("products__price"), lines=Count("products"))
    assert list(totals.values_list("total", "lines")) == [(Decimal("11.00"), 2)]


def test_inspectdb(admin):
    models = manage("inspectdb")
    assert "name = models.CharField(unique=True, max_length=80)" in models
    assert "price = models.DecimalField(max_digits=12, decimal_places=2)" in models
    assert "buyer = models.ForeignKey(AuthUser, models.DO_NOTHING)" in models
    assert "origin = models.GenericIPAddressField(blank=True, null=True)" in models
    assert "unique_together = (('purchase', 'product'),)" in models


def test_data_can_be_dumped_flushed_and_loaded(admin, tmp_path):
    before = manage("dumpdata", "auth.user", "shop")
    (tmp_path / "data.json").write_text(before)
    manage("flush", "--noinput")
    assert manage("dumpdata", "auth.user", "shop") == "[]"
    manage("loaddata", tmp_path / "data.json")
    # Django dumps milliseconds, and writes no fraction for a time that has none.
    assert manage("dumpdata", "auth.user", "shop") == before.replace(".000Z", "Z")
    manage("migrate", "shop", "zero")
    assert "ShopProduct" not in manage("inspectdb")

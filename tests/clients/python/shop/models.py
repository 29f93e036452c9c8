from django.conf import settings
from django.db import models


class Product(models.Model):
    name = models.CharField(max_length=80, unique=True)
    price = models.DecimalField(max_digits=12, decimal_places=2)
    details = models.JSONField(default=dict, blank=True)

    class Meta:
        constraints = [models.CheckConstraint(condition=models.Q(price__gte=0), name="not_negative")]


class Purchase(models.Model):
    buyer = models.ForeignKey(settings.AUTH_USER_MODEL, models.CASCADE)
    products = models.ManyToManyField(Product)
    placed = models.DateTimeField(auto_now_add=True)
    origin = models.GenericIPAddressField(null=True, blank=True)
